# A call that was cut short in its arguments was completed by a guess, and committed

## How it showed

A tester of the clients found it, with LangChain and `on_event`. A token limit cut a model's call off at `{"to":"ada","cents":125`. The payment of 12500 committed as 125.

## Cause

LangChain closes whatever JSON a stream has left open, so the call looked valid. The Python adapters asked how a response had ended only if it was the last.
So all three had a second form of the bug: a call that is cut off before its arguments is given `{}`, and some providers complete the arguments themselves.

## Fix

In every Python adapter, a response that has calls, and that a limit, a filter or an error has ended, aborts the workflow. The Vercel AI SDK already made no call of such a response.
In LangChain, a streamed call whose JSON has been completed also fails its model request with `IncompleteStreamError`, however the stream ended. That response is not recorded, and a middleware may ask again.
LangChain still tells the model of calls that it could not parse at all.

## Tests

`test_agent_cut_short.py`. "a call that a limit has left without arguments", in `ai.test.ts`, checks that the Vercel AI SDK stays that way.

## Cost

An agent that reaches its token limit among its calls aborts, where some used to be told of a malformed call and go on. So does one whose hook would have discarded that response. Raise the limit.
With LangChain, a model that streams unclosed JSON fails its request. The adapter replaces two private methods of `BaseChatModel`, and changes nothing outside a workflow.

## The attempt to break it

Cut calls by a token limit, whole and streamed, through the real OpenAI, Anthropic, Google, Groq, Mistral and Ollama clients of the four frameworks against a scripted server; they aborted, except with LiteLLM on Gemini, which hides the limit (litellm-hides-a-token-limit), and a custom LangChain model that streams within _generate (ollama-cut-stream-commits). The fix also made LangChain abort whole streams whose finish reason comes twice (repeated-finish-reason-aborts).
