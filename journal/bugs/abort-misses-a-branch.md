# abort-misses-a-branch: `sluice abort` succeeds, and another branch commits

**Open.** Found at 0693ddee by a model that tested the operator's tools from outside.

**How it showed.** `sluice abort` reports an abort, and exits with 0. The workflow then commits in its other branch, and mails. It takes a direct run with `branches=2`, or two HTTP attempts, of which the log knows one.

**Cause.** `Operator.Abort` in `tools/admin/operator.go` bars an id only if it listed no attempt.

**A fix to try.** Always bar the id after aborting what was listed.

**Test.** The slow story `slow/operator/abort_misses_a_branch.py`.
