# rename-reads-an-id-before-it-is-given: a sound rename was refused just after a database's first commit

**Fixed.** It showed as one failure of `TestAHistoryFollowsItsDatabaseToANewNameAndURL` in CI, which 64 further runs did not repeat.

**Cause.** `showIDs` read the id under the new url while it gave the database its id under the old one. If the read came first, the log knew an id that the new service did not show, and refused the file. Nothing was lost.

**Fix.** The present databases get their ids first.

**Test.** With a pause of 700 ms before an id is given, that test failed 6 runs of 6 without the fix, and passed 6 of 6 with it.
