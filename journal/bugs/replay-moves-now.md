# replay-moves-now: an exact replay stores another time

**Fixed.** Found by a model that tested the operator's tools from outside.

A workflow puts a row with `"paid_at": "now"`, which PostgreSQL reads as the present time. The database loses that commit. A plain `sluice replay` stores the time of the replay, and reports success.

**Promise.** D14e. The guide to services says that a replay "stops at the first commit that it cannot store exactly as it was".

**Cause.** `checkReplayed` in `pgdriver/replayed.go` takes every value that the workflow has given for a constant. By reading, `today`, `tomorrow` and `yesterday` do the same. See [replay-renumbers-serial-ids](replay-renumbers-serial-ids.md).

**Fix.** A write counts as inexact if it gives such a word to a date or a time, or to a range, a composite or an array that may hold one. A refusal at the call would have broken programs that are sound without a replay.

**Test.** `TestAReplayStopsAtAWordThatReadsTheClock`, and the script `admitted/replay-moves-now.py`.

**Cost.** The replay also stops at a composite whose text has one of those words, or a backslash.

**The attempt to break it,** by a model that had not written it. "now" as a key is refused, and the replay stopped at it in a domain and a multirange, and at a nested domain's default. It also stops needlessly: replay-takes-unknown-for-now.
