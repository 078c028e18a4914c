# replay-takes-unknown-for-now: a replay stops at an array of enums that has "unknown"

**Fixed.** Found by a model that tried to break the fixes of lost commits from outside.

A lost commit has put `["unknown"]` in an array of an enum. A plain `sluice replay` stops there, since the column "is given a word such as now, and may get another time than it did". The database stays barred. `--inexact` goes on, but then also stops at none of the commits that really are inexact.

**Promise.** D14e. The guide to services lists only "a time written as" such a word, and [replay-moves-now](replay-moves-now.md) admits this cost only for composites.

**Cause.** `column.mayReadClock` in `pgdriver/replayed.go` suspects every array but five, and `relativeTime` matches within words. By reading, it is new with that fix.

**Fix.** Only whole words count. An enum's label that is just "now" still stops a replay.

**Test.** `TestAReplayStopsAtAWordThatReadsTheClock`.

**Cost.** None.
