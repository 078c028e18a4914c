# audit-misses-a-commit: a commit that was made and lost during an audit was not named

**How it showed.** On a crowded machine, `TestAReplayInABlankDatabaseRestoresEachOpenReservation` twice found two of its three lost entries parked.

**Cause.** An audit asks the log, and then the database. A gateway that stalls between the two can miss both a commit and the restore that loses it. It names the older commits, and its report lowers the floor to what the database has. No request then finds the database behind, so nobody audits it again.
A replay starts with an audit, and would have named the commit. An operator who resolved each listed commit by hand would never have heard of it.

**Fix.** After it has logged a loss, which bars further commits, a gateway audits once more if the tail has grown. One that dies in between audits when it starts again.

**Test.** `TestAnAuditNamesACommitThatIsMadeAndLostBetweenItsQuestions` in `internal/gateway/relay`.

**The attempt to break it** found nothing, by reading alone. The second audit is one that any other gateway could have made at that moment, and it too asks the log first.
The log parks each entry once (`Tail.Name`), and counts older ones only if the floor falls again. A report changes neither a replay's owner nor its numbers, and the replay looks for each entry before it writes.
The tail is the whole cluster's, so commits in any other database also bring the second audit. That costs only time.
