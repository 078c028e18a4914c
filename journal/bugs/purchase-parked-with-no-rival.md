# purchase-parked-with-no-rival: a purchase that was made is parked in doubt

**Closed** by [letting the purchase decide](../short-holds.md). What follows is still true of a purchase that says `may_refuse`. Found by a model that read the documents.

**How it shows.** A keyed purchase is made, and its answers are lost until its hold expires. Its own sale has the next hold refused, so it is parked in doubt with its mails.

**Why no rule mends it.** Sluice sees the same if the requests were lost and a rival has the seat. With only a key, the one way to ask is to resend. In that second history the resend is a first purchase, on an expired hold, which D13 forbids since a venue may then sell the seat twice.
With `dedupe = "lookup"` it is settled without an operator. A declaration that the venue refuses expired holds would allow the resend, and has not been built.

**Test.** `TestAPurchaseThatDecidesOutlastsItsHold`, and `TestEachStatementIsAskedFor`.
