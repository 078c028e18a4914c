# failed-add-is-not-validated: two deposits commit, and one is lost

**Fixed.** Found by a model that tested the databases from outside.

Two workflows were told "there is no record" by an add, and each opened the account. Deposits of 500 and 30 both committed, and 30 was left.

**Cause.** The driver judged the add by the row's value, but a failed call was in no footprint.

**Fix.** Such a call is sealed as a read of its row, and the review vets it again when that row has changed. See [the rule](../all-that-a-run-is-told.md).

**Test.** `TestAFailureThatFollowsFromARowIsValidated`, for a commit and a decline.

**Cost.** One more checked row for a run that catches such a failure.

**The attempt to break it,** by a model that had not written it. Caught an add's overflow of an integer column, and reset the row before the commit. The run was repaired, and committed rightly.
