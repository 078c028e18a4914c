# chatlitellm-hides-a-token-limit: a LangChain agent committed a call that Gemini's token limit had cut short

## How it showed

A tester of the adapters found it, with `ChatLiteLLM`, not streamed. It is [litellm-hides-a-token-limit](litellm-hides-a-token-limit.md) in another adapter: a call with no arguments yet booked its default of 99 seats.

## Cause

`ChatLiteLLM` copies only LiteLLM's `finish_reason`, which is `tool_calls`, and drops the provider's own reason. So does `ChatOpenAI`.

## Fix

Within a workflow, the adapter reads the native reason where a model's `_create_chat_result` converts the response. If it is one of Gemini's for a limit, a filter or an error, it becomes the `finish_reason`, and the attempt aborts.
Other frameworks' clients [dropped it too](proxy-hides-a-token-limit.md).

## Tests

`test_a_call_is_not_made_if_only_its_native_reason_says_that_it_was_cut` and `test_a_native_reason_may_be_any_other_word` in sdk/python/tests/test_agent_cut_short.py. They use `ChatOpenAI`, which has the same method, since the tests do not install LiteLLM.

## Cost

The adapter wraps one more private method of a model's class.
