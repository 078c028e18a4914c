# replay-moves-now: an exact replay stores another time

**Open.** Found by a model that tested the operator's tools from outside.

A workflow puts a row with `"paid_at": "now"`, which PostgreSQL reads as the present time. The database loses that commit. A plain `sluice replay` stores the time of the replay, and reports success.

**Promise.** D14e. The guide to services says that a replay "stops at the first commit that it cannot store exactly as it was".

**Cause.** `checkReplayed` in `pgdriver/replayed.go` takes every value that the workflow has given for a constant. By reading, `today`, `tomorrow` and `yesterday` do the same. See [replay-renumbers-serial-ids](replay-renumbers-serial-ids.md).

**Proposed rule.** Such a word in a column of dates or times is refused at the call, or counts as inexact.

**Test.** The script `admitted/replay-moves-now.py` is expected to fail.
