# loop-of-tasks-charges-twice: a forgetful loop charges twice if it asks its model in a `@task`

**Open.** Found by a model that tested the fixes of a model's repeats from outside.

## How it showed

Under `separate_tasks`, a loop in an `@entrypoint` of LangGraph asked its model in a `@task`, and dropped the earlier calls from its prompt. The model billed 500 twice, and 1000 committed. Without the `@task` the workflow aborts.

## Promise

[The guide](../../docs/frameworks.md#tools): "A loop in a graph of your own is still one agent. If its prompt leaves out a change and the model makes it again, the workflow aborts." The Python SDK of 0.3.0 has it too.

## Cause

`Turn.in_loop_with` in `_agents/calls.py`, from [the earlier fix](dropped-prompt-charges-twice.md), takes two tasks of one step for those of a `Send`. All the tasks of an entrypoint are in one step, even if each begins after the last has ended.

## Proposed rule

Exempt only the tasks of a `Send`, or say in the guide that each `@task` is a separate agent.

The script is internal/lab/repro/scripts/clients/loop_of_tasks_charges_twice.py.
