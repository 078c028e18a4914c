# model-option-raises: LangChain's `model=` option raised a TypeError

## How it showed

A tester of the adapters found it. Once a process had run one LangChain agent through Sluice, `llm.invoke("Hi", model="small")` raised a `TypeError`, in a workflow and outside any.
The fix of [ollama-cut-stream-commits](ollama-cut-stream-commits.md) had extended that to models with `cache=False`.

## Cause

The functions that replace a chat model's methods call their first parameter `model`, and pass on the request's options as keywords.

## Fix

That parameter is positional only.

## Tests

`test_a_request_may_name_its_model` in sdk/python/tests/test_agent_cut_short.py.

## Cost

None.
