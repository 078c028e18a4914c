# Streamed through LiteLLM, an agent committed a call that Gemini had cut short

## How it showed

A tester found it, with the real LiteLLM in front of a scripted Gemini whose stream has a call and `MAX_TOKENS` in one event. A LangChain agent and one of the OpenAI Agents SDK booked the call's default of 99 seats.
A developer found the same in Pydantic AI and the Vercel AI SDK, with a scripted server that streams in LiteLLM's form.

## Cause

LiteLLM's last chunk then says `tool_calls`, and keeps the real reason in `native_finish_reason`. The adapters read that member [only in whole responses](proxy-hides-a-token-limit.md).

## Fix

All four adapters now read it in each chunk too, and the attempt aborts. LangChain's reads it where `ChatOpenAI` converts a chunk, and where `ChatLiteLLM` and its router get their streams.

## Tests

`test_a_streams_native_reason_is_read_too` and `test_the_native_reason_of_a_stream_from_litellm_itself_is_read` in sdk/python/tests/test_agent_cut_short.py,
and "the native reason of a stream from LiteLLM's proxy is read too" in sdk/typescript/test/ai.test.ts.
The tests do not install LiteLLM. The fix was also tried with LiteLLM itself, but not with its proxy or with the real Gemini.

## Cost

The Python adapters wrap five more methods of their frameworks, which behave as before outside a workflow. The TypeScript adapter asks every provider for raw chunks, and passes them on only if its caller has asked too.

## The attempt to break it

With the real LiteLLM and a scripted Gemini, 27 streams that were cut short all aborted, and 9 whole ones all committed. They went through `ChatLiteLLM` and its router, sync, async and with `streaming=True`, and through the Agents SDK. The tester only read the changes for TypeScript and Pydantic AI.
