# proxy-hides-a-token-limit: behind LiteLLM's proxy, an agent committed a call that Gemini had cut short

## How it showed

The tester of the adapters who found [chatlitellm-hides-a-token-limit](chatlitellm-hides-a-token-limit.md) suspected it. With a scripted server that answers in LiteLLM's form, a Pydantic AI agent committed a call whose native reason said that it was cut short.
So did an agent of the Vercel AI SDK. The real proxy has not been tried.

## Cause

LiteLLM says `tool_calls` of each whole response of Gemini's that has calls. Both frameworks' clients for OpenAI drop `native_finish_reason` when they convert the response.

## Fix

Both adapters now read that reason, and the attempt aborts if it is one of Gemini's for a limit, a filter or an error. The reason is recorded with the response, so a later run aborts too.
Pydantic AI's adapter reads it where `OpenAIChatModel` converts a completion, which also covers such a model beneath a fallback or a wrapper. The TypeScript adapter reads the body that the provider passes on.

## Tests

`TestProxyHidesATokenLimit` in internal/lab/repro, `test_a_call_is_not_made_if_only_its_native_reason_says_that_it_was_cut` and the two tests after it in sdk/python/tests/test_agent_cut_short.py,
and "a call is not made if only the native reason of LiteLLM's proxy says that it was cut short" in sdk/typescript/test/ai.test.ts.

## Cost

Pydantic AI's adapter wraps one private method of `OpenAIChatModel`, which behaves as before outside a recorded agent. The list of Gemini's reasons is now kept in two languages.

## The attempt to break it

A tester read both adapters and ran the Python reproduction, which passes now and fails at dda6b0bf. A Pydantic AI agent with a scripted model still paid once. The tester made no new attack, and did not run the TypeScript adapter.
