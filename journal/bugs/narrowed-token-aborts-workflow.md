# narrowed-token-aborts-workflow: narrowing a token aborts a workflow whose call without a key is out

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it shows.** An operator takes an unused permission from a worker's token while a reversible call with `dedupe = "none"` is out.
The workflow aborts with no retry. The gateway still gets the answer, and the call is undone, so nothing wrong stands.

**Cause.** The token's streams end at once. The worker resumes its attempt, and the log gives it the call again. That cannot be resent, and so is parked.

**Fix.** The stream's session still ends at once, with its waiting calls, its responses and its functions. Only its connection stays, for heartbeats, until the log has the answers to such calls. A removed token gets no such time.
A drain's way was considered, but that lets the stream's other work go on under the old permissions.

**Test.** The script `operator/narrowed_token_aborts_workflow.py`, which CI plays.

**Cost.** That worker's other workflows wait for the call too, for its time-out at most.

**The attempt to break it,** by a model that had not written it. With a keyless call out for 25 s, its workflow and a neighbour committed with each call made once, and the removed tool was refused.
