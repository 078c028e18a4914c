# snapshot-declines-on-a-half: a snapshot's decline was accepted on half of a promise

**Fixed** before any release. Found by a tester of [late writes first](../late-writes-first.md).

A booking moved five units from one database to another. Between its early write and its late one, a snapshot checked both rows, found the units in neither, and declined. Its outcome said that those answers were valid.

**Cause.** A decline's checks pass the markers, since their seal has waited for the promises' locks. A snapshot's seal passes those too.

**Fix.** A snapshot's checks heed the markers. So does a check of an absent row, which no prepared insert locks (`run/decline.go`).

**Test.** `TestNoSnapshotDeclinesOnHalfOfAPromise`. The absent row was found by reading, and has no test.
