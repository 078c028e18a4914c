# finish-commits-half: a graph that runs out of turns calls `finish`, and half of its work commits

**Open.** Found by a model that read the documents.

## How it showed

A LangGraph loop hit its recursion limit after its first change. The next node called `finish()`, and that change committed alone.

## Cause

`finish()` took its caller's word.

## What was tried

Half of it is mended. `finish()` raises if a model that has changed something has asked for another of Sluice's tools, and that call was never made or answered.

A limit that comes after the calls were made remains. That graph does just what a sound one does which asks a model once, makes its calls and finishes, as in `test_a_graph_that_gives_its_word_commits`. No rule over calls and messages can refuse the one and commit the other.

## Tests

`test_a_bare_finish_does_not_commit_a_loop_that_was_cut_off` in sdk/python/tests/test_agent_graphs.py. It replaces a test that asserted the commit.
