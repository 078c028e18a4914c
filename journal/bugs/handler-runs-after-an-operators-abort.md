# handler-runs-after-an-operators-abort: `on_failure` ran for a workflow that an operator had stopped

**Fixed.** A model that was asked to break the fixes of ids and stages saw it once in 5,589 workflows under faults.

## How it showed

A raced workflow failed with an operator's reason, and its handler ran, against D45e.

## Cause

An abort cancelled its submission only in the entry that logged it. Two interleavings miss that, and the record of the run does not say which it was.

- Another branch had an intent, so the submission could not end. The intent was then refused.
- The attempt had only read, so the log had not heard of it, and took it for somebody's direct run of the id.

Either way the worker heard of the abort, and released its grant as a failure.

## Fix

From level 5 the submission remembers both, in `txn/stop.go`. It is cancelled when the intent ends without a commit, or when its worker's release names the aborted attempt.

## Test

The script `operators_abort_runs_no_handler`.

## Cost

None was found. If the worker of an unheard attempt dies before its release, the submission still starts again.

**The attempt to break it,** by a model that had not written it. No handler ran after sluice abort of a raced workflow or a running stage. The command refuses an attempt that has only read, so neither of the fix's two interleavings was reached.
