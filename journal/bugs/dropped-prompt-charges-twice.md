# dropped-prompt-charges-twice: under `separate_tasks`, a loop that forgets its calls charges twice

**Fixed.** Found by a model that read the documents.

## How it showed

A hand-written loop dropped the earlier calls from its prompt. Under `separate_tasks` its model charged again, and both charges committed.

## Cause

A prompt with none of the earlier calls starts another conversation, and `separate_tasks` says that conversations may make equal changes.

## Fix

`separate_tasks` now separates agents, as its documents say, and not prompts. The turns that one node of one run of a graph asks for in a row are one agent's. If that agent repeats a change that its prompt has left out, the workflow aborts, and says how to tell the tasks apart.
Another invocation, another subgraph, another node and the tasks of one `Send` are still separate.

An earlier entry said that no rule could tell this loop from one over two orders that cost the same. That is true, so the second must now say so, by one invocation for each order.

## Tests

`test_a_loop_that_forgets_its_calls_does_not_charge_twice` replaces a test that asserted both charges. `test_a_graph_that_is_run_for_each_task_charges_for_each` has the sound forms.

## Cost

A loop over tasks within one node aborts if two tasks make a call with the same arguments. A forgetful loop that asks from two different nodes, or changes an argument, still passes for two tasks.

**The attempt to break it,** by a model that had not written it. A forgetful loop in a LangGraph entrypoint aborted. It charged twice when it asked its model in a task: see loop-of-tasks-charges-twice.
