# finished-graphs-now-abort: some graphs whose work is whole abort

## How it showed

**Open.** A tester found it while attacking the fix of [graph-cut-at-its-limit-commits](graph-cut-at-its-limit-commits.md). These graphs committed before that fix, and now abort with "the agent did not finish". Nothing of their work is kept.

- A model is shown a change's result, but rewritten, for example as indented JSON. Or a handoff in the same turn drops that result.
- A node lets a model choose a call, and runs it or passes it on without a `ToolMessage`, while some `ToolNode` has a tool of that name.
- A loop ends at a call that only the graph's code reads, or with an empty answer, and another model goes on.
- A structured answer is a dict that shares no field with its call.

The way round is to call `middleware.finish()` where the work is done. In the last case a later node is too late for that, so make the answer's schema a Pydantic model, which is known by its name.

## Cause

The adapter aborts a graph if one of its loops ends at a call that was never made, with an empty answer, or at a change whose result no model has read. It cannot see what the graph's own code does with a call or a result.

## What was fixed

The tester found three more kinds, for which the adapter does have evidence, and they commit again:

- A later node replaces the `structured_response`. A call now stays the structured answer once a node has answered it and stored a matching response in the same update.
- The response's class is in a `ToolNode` too. A Pydantic class no longer counts as a tool that had work to do.
- An agent that the graph reaches through a dict ends at a `return_direct` tool. The adapter now notes such a tool when it runs.

## Why the rest is not fixed

Each looks the same to the adapter as a loop that was cut off. A planner's call that no tool has run looks like a credit that a limit has dropped, and a prompt with a rewritten result looks like one without it. To accept them would let half of a workflow commit again, which is worse than this abort, so the earlier fix stays.

## Tests

`TestFinishedGraphsNowAbort` in internal/lab/repro, which is expected to fail. The last three tests in `test_agent_limits.py` cover what was fixed.
