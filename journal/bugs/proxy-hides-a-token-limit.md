# proxy-hides-a-token-limit: behind LiteLLM's proxy, Pydantic AI can commit a call that Gemini cut short

## How it showed

It is still open. The tester of the adapters who found [chatlitellm-hides-a-token-limit](chatlitellm-hides-a-token-limit.md) suspected it. With a scripted server that answers in LiteLLM's form, a Pydantic AI agent commits a call whose native reason says that it was cut short.
The real proxy has not been tried, nor have the TypeScript adapters, which probably do the same.

## Cause

LiteLLM says `tool_calls` of each whole response of Gemini's that has calls. Pydantic AI's client for OpenAI drops `native_finish_reason` before the adapter sees the response.

## Fix

None has been tried yet. The adapter would have to read the response within that client, as those of LangChain and the OpenAI Agents SDK do. Until then, use the framework's own client for Gemini.

## Tests

`TestProxyHidesATokenLimit` in internal/lab/repro is expected to fail.
