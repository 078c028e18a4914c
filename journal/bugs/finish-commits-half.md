# finish-commits-half: a graph that runs out of turns calls `finish`, and half of its work commits

**Open.** Found by a model that read the documents.

## How it showed

A LangGraph loop hit its recursion limit after its first change. The next node called `finish()`, and that change committed alone.

## Cause

`finish()` took its caller's word.

## What was tried

Half of it is mended. `finish()` raises if a model that has changed something has asked for another of Sluice's tools, and that call was never made or answered.

LangGraph's own `GraphRecursionError` ends the run too, even if a node catches it. A count of turns that the graph keeps itself, and tests after the calls were made, remains.

## Why no fix is possible

Take one graph that makes the calls of two turns and then calls `finish()`. In one history its author knows that the job takes two turns, such as a reservation and a booking. In the other, two is a limit, and the model had a third call to make.
The code, the prompts, the responses and the calls are the same. The third call exists nowhere, since the model was never asked again.

- Waiting brings nothing, as the graph has returned.
- To ask the model again would send a request that the program never made, and a model may go on after a job that its graph knows to be done.
- To refuse or park both stops the first, which follows the documents of 0.3.0. A rule that judged a graph's loops was built earlier, and was withdrawn for [aborting sound graphs](finished-graphs-now-abort.md). `finish()` is their only way to commit.

A graph that passes its last message to `finish`, or names its tools in `require`, tells Sluice which history it is in.

## Tests

The script internal/lab/repro/scripts/clients/finish_commits_half.py is expected to fail. The mended half has
`test_a_bare_finish_does_not_commit_a_loop_that_was_cut_off` in sdk/python/tests/test_agent_graphs.py. It replaces a test that asserted the commit.
