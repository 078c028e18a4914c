# native-tool-fails-after-its-change: a custom tool, a shell or a patch charged twice

## How it showed

A tester found it, with the OpenAI Agents SDK. Such a tool charged and then raised. The model was told of a failure and called it again, and both charges committed. With tracing on, these tools could not call an app's functions at all.

## Cause

The adapter watched only function tools, and knew only their calls. The SDK turns the exceptions of the others into text.

## Fix

The code of custom tools, shells, patches and computers goes through the same `run_tool` as a function's, and their calls and results are followed likewise. So the rules on order, refusals, replaced results and reruns apply.
The operations of one patch count as one call, and a result with the status `failed` after a change aborts. The key of a model request no longer has the address of such a tool's code, so another worker can reuse the record.

## Tests

`test_agent_native_tools.py`, streamed and not.

## The attempt to break it

A tester reran the first case, and made 32 ordinary runs before and after the fix, with shells, patches, custom tools, a local shell, a computer, hosted shells and handoffs. The fix held. The one difference is that a shell which makes a change through `asyncio.to_thread` now aborts, by the existing rule for async tools.

## Cost

The adapter wraps five of the SDK's internal classes. Within a workflow, hooks are given a copy of such a tool.
