# Attempts that had begun were aborted at the log's bounds

## How it showed

A tester of recent fixes found it, with real processes. Two workflows began below `max_kept_mib`, and others then paused and passed that bound. Both commits ended as `OVERLOADED`, although an overload is promised to refuse only new work. `max_cluster_open` did the same. Nothing was lost.

## Cause

A plain Begin only peeks. The log opens the attempt at its first logged command, which may be its seal, and applied both bounds again then.

## Fix

From level 3 the bounds apply to a peek of an attempt that the log does not have, and to a logged Begin that resumes nothing.

## Tests

The script `open_limit_spares_attempts_that_have_begun`, `TestTheBoundOnOpenAttemptsRefusesNoneThatHasBegun` and `TestOnlyNewWorkIsHeldBackWhileTheReplicasKeepTooMuch`. The script `open_limit` expected a keep-alive to be refused, and now expects that of a Begin.

## Cost

The log can pass `max_cluster_open` by as many attempts as the gateways have open and have not yet logged. Their own `max_open` bounds those.

## The attempt to break it

The finder's script was run again, with its control. Attempts that had begun over HTTP and in the Python SDK committed at the bound.
