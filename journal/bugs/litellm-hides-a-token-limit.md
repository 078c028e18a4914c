# LiteLLM hid that a token limit had cut short Gemini's calls

## How it showed

A tester of the adapters found it, with the OpenAI Agents SDK's `LitellmModel`, not streamed. A response ended with `MAX_TOKENS` after a call that had no arguments yet. The call ran with its default of 99 seats, and the workflow committed.

## Cause

LiteLLM says `tool_calls` of each whole response of Gemini's that has calls, and the adapter read only that reason.

## Fix

The adapter also reads `native_finish_reason`, where LiteLLM keeps the provider's own word, and aborts if that is one of Gemini's for a limit, a filter or an error. It cannot abort at each word that it does not know, since every provider has its own for a good end.

## Tests

`test_a_call_is_not_made_if_only_its_native_reason_says_that_it_was_cut` and `test_a_native_reason_may_be_any_other_word`, in `test_agent_cut_short.py`.

## Cost

The list of Gemini's reasons must follow that provider.

## The attempt to break it

Sent the same cut response through LangChain's ChatLiteLLM, which the fix does not cover: unless it is streamed, the cut call still commits with its default (chatlitellm-hides-a-token-limit). LiteLLM's proxy was not tried.
