# graph-cut-at-its-limit-commits: a graph committed after its agent had been cut off

## How it showed

A tester found two ways in which a debit committed without its credit. At its limit, `create_react_agent` replaced the model's call with an apology, and a later node's model spoke last. Or a loop stopped after its debit, and another node stored a `structured_response`.

## Cause

A response of which nothing had run was taken for one that a hook had discarded, without evidence that the model was asked again. And any `structured_response` was taken for the output of the last turn's calls.

## Fix

The adapter keeps each response with the node that asked for it. A response is its loop's last unless that node has asked again in the same conversation. Even if another node's model speaks afterwards, the graph aborts if such a response

- was cut short or paused, or was empty after earlier calls,
- has a call that nobody ran or answered, and that follows earlier calls, names a tool of a `ToolNode`, or was taken out of its message, or
- made a change whose result no model has read, unless that turn had a direct tool or a structured output.

A call counts as the structured output only if no tool ran it, and it has that output's name or fields. What remains is in [own-limit-then-a-writer](own-limit-then-a-writer.md).

## Tests

`test_agent_limits.py`.

## The attempt to break it

A tester found that the first cases abort, but that an agent at its limit still committed half of its work if the same node then ran another agent with tools: [cut-agent-passes-for-its-neighbour](cut-agent-passes-for-its-neighbour.md), which is fixed.
Of 36 graphs that had committed before the fix, 11 aborted, some by design. Four of those commit again, and the rest are in [finished-graphs-now-abort](finished-graphs-now-abort.md). Plain swarms, supervisors, routers, subgraphs and structured output still committed. The tester judged the fix better than its bug.

## Cost

A loop that ends at a call which only the graph's code reads, or that keeps a change's result from every model, must now call `finish`. So must one whose discarded response is replaced by another node's.
