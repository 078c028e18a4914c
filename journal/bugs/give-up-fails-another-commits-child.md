# give-up-fails-another-commits-child: a give-up fails a submission that a confirmed commit has made too

**Open.** Found by a model that tried to break the latest fixes from outside.

**How it showed.** After a recovery, an order's commit was withheld. It had submitted its shipment under a chosen id. The caller ordered again with the same shipment, and that committed. The operator then gave up the first order, and the second was never shipped.

**Cause.** `checkID` takes a withheld commit's child for submitted, so the second submission is a repeat that changes nothing. `takeBack` then fails the child. The second commit should be refused, as is one that uses a withheld commit's embedded records.

**Fix.** None has been tried.

**Test.** `TestAGiveUpFailsNoChildThatAConfirmedCommitHasSubmittedToo` is expected to fail. The finder's script on real processes is not kept, since it needs a leader that is cut off to log in time.
