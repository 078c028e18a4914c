# kept-hold-blocks-its-rescue: a purchase is parked though only its own hold has the seat

**Closed** by [letting the purchase decide](../short-holds.md). What follows is still true of a purchase that says `may_refuse`. Found by a model that read the tests' history: a test's shop had been changed to end its holds.

**How it shows.** A venue keeps a hold for over twice its declared `lifetime`. After an outage it refuses the next hold for the old one's sake, and the purchase is parked. `retry --without-hold` then makes it.

**Cause.** No hold is undone after its commit.

**What is left to try.** To undo the old hold first, if its `late_undo` is `send`. That is safe only if no request for the purchase has left, since the undo of a used hold may cancel the sale.
In the test that was changed, the purchase had left and drawn 429s, and [those prove nothing](bought-seat-is-parked-as-refused.md). So it was not built.

**Why no rule mends that case.** In a second history a proxy's copy has made the purchase, and the sale itself has the next hold refused. Sluice gets the same answers. An undo of the old hold may cancel that sale, a resend on the expired hold may sell the seat twice if a rival has it, and waiting shows nothing.
The undo remains to be built for a purchase that never left.

**Test.** `TestAPurchaseThatDecidesOutlastsItsHold`, and `TestEachStatementIsAskedFor`.
