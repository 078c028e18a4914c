# finished-graphs-now-abort: some graphs whose work is whole abort

**Closed** by [rule 6 of the contract](../agents-contract.md): the adapter no longer judges a graph's loops, and a graph that calls `finish()` commits.

## How it showed

A tester found it while attacking the fix of [graph-cut-at-its-limit-commits](graph-cut-at-its-limit-commits.md). These graphs committed before that fix, and now abort with "the agent did not finish". Nothing of their work is kept.

- A model is shown a change's result, but rewritten, for example as indented JSON. Or a handoff in the same turn drops that result.
- A node lets a model choose a call, and runs it or passes it on without a `ToolMessage`, while some `ToolNode` has a tool of that name.
- A loop ends at a call that only the graph's code reads, or with an empty answer, and another model goes on.
- An agent that the graph reaches through a dict ends with another change beside its direct tool.
- [A call in a loop's last turn fails](failed-read-aborts-a-whole-graph.md), even a harmless read, and no model is shown that error in its own words, or its tool is a direct one.
- A node replaces the `structured_response`, or an outer graph does not keep it.
- A structured answer is a dict that has a field which its call lacks, or whose class is in a `ToolNode`.

The way round is to call `middleware.finish()` where the work is done. In the last two cases a later node can be too late for that. Leave the response as it is and keep it in the state, and make its schema a Pydantic model, which is known by its name.

## Cause

The adapter aborts a graph if one of its loops ends at a call that was never made, with an empty answer, or at a change whose result no model has read. It cannot see what the graph's own code does with a call or a result.

## What was fixed

Two more kinds commit again:

- The response's class is in a `ToolNode` too, and the final state's response is of that class.
- An agent that the graph reaches through a dict ends at a `return_direct` tool, which succeeds, and no other change of that turn is unread.

A first version of this fix was wider, and also let a later node replace the response. A tester ran the first graphs and 37 more against it, plain and streamed. The repaired kinds committed, but so did half of the work in [withdrawn-answer-commits](withdrawn-answer-commits.md) and [failed-direct-tool-commits](failed-direct-tool-commits.md). That was worse than this bug, so the fix was cut back to the above.

## Why the rest is not fixed

Each looks the same to the adapter as a loop that was cut off. A planner's call that no tool has run looks like a credit that a limit has dropped, and a prompt with a rewritten result looks like one without it. To accept them would let half of a workflow commit again, which is worse than this abort, so the earlier fix stays.

## Tests

The case named for this bug in `test_agent_graphs.py`.
