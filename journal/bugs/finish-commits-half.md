# finish-commits-half: a graph that runs out of turns called `finish`, and half of its work committed

**Fixed.** Found by a model that read the documents.

## How it showed

A LangGraph loop reached its limit of turns after its first change. The next node called `finish()`, and that change committed alone.

## Cause

`finish()` took its caller's word. A graph that makes two turns' calls and then calls `finish()` looks the same whether two turns are the job or the limit.

## Fix

Without evidence, a bare `finish()` raises. Each node whose model has changed something must have had that model's answer since. Otherwise the graph passes an answer to `finish`, or names its tools in `require`. Changes that code makes need nothing.

## What was tried

| rule | what came of it |
| --- | --- |
| judge every loop of a graph, with no way to overrule that | [it aborted sound graphs](finished-graphs-now-abort.md). These now have `require` |
| raise only if the model's next call was asked for and never made | it missed a limit that is tested after the calls, so it is not enough alone |
| judge the last response that the graph has heard | a writer that sums up the conversation answers for the loop that was cut off. A model that is asked outside LangChain is not heard at all |

## Cost

A graph that ends after its model's calls, or hands over to another node's model, needs one argument more.

## Tests

Those that begin with `test_a_bare_finish` in sdk/python/tests/test_agent_graphs.py, and the script internal/lab/repro/scripts/admitted/finish-commits-half.py.

**The attempt to break it,** by a model that had not written it, found three faults. Each has a test beside the others.

- Deleting the rule about a dropped call let half commit where 0.4.0 had aborted: with `require`, which one call of a tool satisfies, and where one node had answered and the next was cut off before its first change. Both rules now apply.
- A tool that ends the job by calling `finish()` always raised after a change. A response that calls only that tool is now an answer.
- A subgraph's `finish()` judged the models outside it, which may be in mid-loop. It now judges its own.
