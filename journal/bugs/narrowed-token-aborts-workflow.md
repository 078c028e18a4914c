# narrowed-token-aborts-workflow: narrowing a token aborts a workflow whose call without a key is out

**Open.** Found by a model that tested the operator's tools from outside.

**How it shows.** An operator takes an unused permission from a worker's token while a reversible call with `dedupe = "none"` is out.
The workflow aborts with no retry. The gateway still gets the answer, and the call is undone, so nothing wrong stands.

**Cause.** The token's streams end at once. The worker resumes its attempt, and the log gives it the call again. That cannot be resent, and so is parked.

**What was considered.** The stream could wait for such calls as it does in a drain. But a drain lets the stream's other work go on, and here all of that must stop at once:
its waiting calls, its responses and the functions that it offers. Only its heartbeats may pass. That needs a stream that outlives its session, and was not built.

**Test.** The script `operator/narrowed_token_aborts_workflow.py`.
