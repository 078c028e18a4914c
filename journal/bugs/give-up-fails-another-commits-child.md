# give-up-fails-another-commits-child: a give-up fails a submission that a confirmed commit has made too

**Fixed.** Found by a model that tried to break the latest fixes from outside.

**How it showed.** After a recovery, an order's commit was withheld. It had submitted its shipment under a chosen id. The caller ordered again with the same shipment, and that committed. The operator then gave up the first order, and the second was never shipped.

**Cause.** `checkID` took a withheld commit's child for submitted, so the second submission was a repeat that changed nothing. `takeBack` then failed the child.

**Fix.** From level 6 nobody may submit the id of a withheld commit's child. A seal is refused as one that uses its records is, and a Submit is `UNAVAILABLE`.
Two commits in the survivor's own tail can share a child as well. The recovery notes that, the later one is resolved first, and the child fails only if neither stands.

**Tests.** `TestNobodySubmitsTheChildOfAWithheldCommit` and `TestAChildOfTwoUnconfirmedCommitsFailsOnlyIfNeitherStands`.
