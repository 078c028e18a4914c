# purchase-parked-after-its-hold-expires: a seat is lost in an outage, and its charge stands

**Closed** by [letting the purchase decide](../short-holds.md). What follows is still true of a purchase that says `may_refuse`. Found by a model that read the journal.

**How it shows.** A venue is down for longer than a hold has left, and then sells the seat to somebody else. The workflow has committed, so its purchase and its mails are parked.

**Why no rule mends it.** Take two histories that are the same up to the commit. In one the venue stays up. In the other it is unreachable from then on, and sells the seat when the hold ends. No request reaches it, so no renewal helps.
A rule that commits in the first commits in the second. Only a purchase that comes before the commit escapes, and `decides` gives that to one call of a workflow. [Renewals were tried twice](../holds.md#options).

**Test.** `TestAPurchaseThatDecidesOutlastsItsHold`, and `TestEachStatementIsAskedFor`.
