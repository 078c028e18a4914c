# replay-leaves-half-workflows: a replay skips what it cannot apply, and applies later commits without it

**Fixed.** A model that read the documents found it. The manual said that later workflows were replayed without a stale one, and that lost replays were left to a person. An existing test asserted the first.

**Cause.** The replay tried each intent once, and then reopened the lane.

**Fix.** It stops there, and the database stays barred. A lost replay is replayed again, unless the database has the original or an earlier copy. Writes that an operator made leave a receipt, so their loss is named too. See [proving a history](../proving-a-history.md).

**Test.** `TestLostCommitsAreNamedAndReplayedInOrderIfTheirReadsHold`, `TestSeedsOfLossesLeaveEachCommitInItsPlaceOrNamed`.

**Cost.** A person still makes statements, stale workflows and those whose tools have changed, and the database now waits for that person.

**The attempt to break it,** by a model that had not written it. Restored dumps of two databases twice, after a load of joint and single puts, deletes and adds. Each loss was named, and the replays gave the exact rows.
