# failed-read-aborts-a-whole-graph: a graph aborts after a harmless lookup has failed

**Closed** by [rule 6 of the contract](../agents-contract.md): the adapter no longer judges a graph's loops, and a graph that calls `finish()` commits.

## How it showed

It is a form of [finished-graphs-now-abort](finished-graphs-now-abort.md). A tester of recent fixes found it. A lookup in a loop's last turn ended in a handled error, which no model was shown in those words. The graph then did all its work, and aborted.

## Cause

It is a regression from the fix of [failed-direct-tool-commits](failed-direct-tool-commits.md). The adapter cannot tell a failed lookup from a failed credit, since neither has changed anything.

## Why that fix stays

Its bug committed half of a transfer in silence. This is an abort that keeps nothing, and `middleware.finish()` in a later node lifts it.

## Tests

The case named for this bug in `test_agent_graphs.py`.
