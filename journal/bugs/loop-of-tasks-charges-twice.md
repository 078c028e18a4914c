# loop-of-tasks-charges-twice: a forgetful loop charges twice if it asks its model in a `@task`

**Fixed.** Found by a model that tested the fixes of a model's repeats from outside.

## How it showed

Under `separate_tasks`, a loop in an `@entrypoint` of LangGraph asked its model in a `@task`, and dropped the earlier calls from its prompt. The model billed 500 twice, and 1000 committed. Without the `@task` the workflow aborts.

## Promise

[The guide](../../docs/frameworks.md#tools): "A loop in a graph of your own is still one agent. If its prompt leaves out a change and the model makes it again, the workflow aborts." The Python SDK of 0.3.0 has it too.

## Cause

`Turn.in_loop_with` in `_agents/calls.py`, from [the earlier fix](dropped-prompt-charges-twice.md), takes two tasks of one step for those of a `Send`. All the tasks of an entrypoint are in one step, even if each begins after the last has ended.

## Fix

A `@task` that has ended before any model within it read its calls' results is one turn of its caller's loop. A task that is still running, or that has a whole conversation, is an agent of its own.
Exempting only a `Send`, as the tester proposed, would have refused a task for each customer. The first attempt compared only tasks of one namespace, and missed a task that asks its model in another task.

## Cost

Tasks that each ask once and end before a model reads the result abort if they make the same call one after another, as they do without `@task`.

## Tests

`test_a_loop_of_tasks_is_one_agent_and_each_task_with_a_loop_is_another` and `test_tasks_side_by_side_each_charge_before_either_has_read_its_result` in sdk/python/tests/test_agent_repeats.py.
The script is internal/lab/repro/scripts/clients/loop_of_tasks_charges_twice.py.
