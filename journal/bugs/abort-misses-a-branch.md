# abort-misses-a-branch: `sluice abort` succeeds, and another branch commits

**Fixed.** Found at 0693ddee by a model that tested the operator's tools from outside.

**How it showed.** `sluice abort` reports an abort, and exits with 0. The workflow then commits in its other branch, and mails. It takes a direct run with `branches=2`, or two HTTP attempts, of which the log knows one.

**Cause.** `Operator.Abort` in `tools/admin/operator.go` bars an id only if it listed no attempt.

**Fix.** The command bars every id that has no submission, after it has aborted what was listed. If another attempt has reached the log meanwhile, the log refuses the bar, and the command fails. If that attempt has committed, the command says so.
The check for an attempt that had ended for another reason has gone, since its caller can no longer try again.

To stop only the attempts that had begun would leave the id free. But the log cannot tell when an attempt began at its gateway, and a caller's retry would commit what the operator meant to stop.

**Tests.** "abort bars an id that is run directly" and "abort comes too late for a branch that the log did not list" in `TestCommands`, and the slow story `slow/operator/abort_misses_a_branch.py`.

**Cost.** An aborted id cannot run again for `outcome_memory`, as was already so for a submitted one. Its worker may hear `DENIED` where it heard `REQUESTED`.

**The attempt to break it.** A tester aborted direct runs with one and two branches, with an undo still out, during a deciding call, after a commit, and twice. Nothing committed after a reported success, and each commit was reported.
