# An agent that was run again made its output function's change twice

## How it showed

A tester of recent fixes found it, with Pydantic AI. Code ran an agent twice, whose output was `NativeOutput`, `PromptedOutput` or `TextOutput` of an app's function. One order of 3 from 100 left 94.

## Cause

The fix of [tool-run-again](tool-run-again.md) found an output function's turn by the id of its call. A text answer has no call.

## Fix

The change belongs to the turn of the latest response. A later conversation includes that turn if its prompt has the answer's words, so an agent that is given the messages of its first run may go on.

## Tests

`test_a_text_answer_changes_something_again_only_in_its_own_conversation` in `test_pydantic_ai.py`.

## Cost

Two agents that both change something in the same output function, or in validators of plain text, now need `separate_tasks`.

## The attempt to break it

A second tester ran the finder's script again on real processes, and it held. Nothing new was tried.
