# A person approved other arguments than a hook gave the tool

## How it showed

A tester of recent fixes found it, with Pydantic AI. A capability mended arguments in `on_tool_validate_error` or `before_tool_validate`. The person approved `"five"` cents, and the tool paid 500. With the Vercel AI SDK, the model wrote 5 cents and a `__proto__` member, the person was shown 5, and `repairToolCall` made it 500. There, a repaired call whose schema has a random default was also asked about until it was parked.

## Cause

The fix of [approval-shows-other-arguments](approval-shows-other-arguments.md) left out Pydantic AI. In TypeScript it guessed with `JSON.parse` whether there had been a repair, though the SDK's parser is stricter, and showed a repaired call with its defaults.

## Fix

The Pydantic AI adapter follows a call's arguments through the hooks, and asks with what they have become. Some hooks run only after the question. So the arguments are compared again just before the tool runs, and the person is asked again if they have changed. The Vercel adapter uses the SDK's parser, and shows the text that `repairToolCall` returned.

## Tests

`test_a_person_is_asked_about_the_arguments_that_the_tool_will_be_given` in `test_pydantic_ai.py`, and "a person is asked once about a repaired call" in `ai.test.ts`.

## Cost

The person is asked twice if `after_tool_validate` or a hook of the execution changes the arguments, and sees all that the hook added. If such a hook leaves a value that differs in each run, even a default, the person is asked until the workflow is parked. Make that value inside the tool.

## The attempt to break it

A second tester ran the finder's script again on real processes, and it held. Nothing new was tried.
