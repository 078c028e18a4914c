# A stream that stopped in mid-sentence counted as a final answer

## How it showed

A tester of the clients found it, with LangChain and Pydantic AI. An agent paid, and its next response streamed "Paid. Now I will bo" and ended with no reason, as when a proxy loses its upstream. The payment committed without the booking.

## Cause

The adapters accepted a response that gives no reason for its end, since scripted models and some servers give none. That is safe only for a response that arrives in one piece.
LangChain asks for a reason only from OpenAI's own address, and Pydantic AI fills in "stop".

## Fix

A stream must say why it ended, in every adapter, and also if it has calls, since a later call of its turn may have been lost. A stream that does not is never recorded in Python.
LangChain's request fails with `IncompleteStreamError`, so `ModelRetryMiddleware` asks again. The other adapters abort.

A scripted model needs no reason. In LangChain that is [one of its fake models](ollama-cut-stream-commits.md) whose response has no `model_provider`, in a run in which no response has had a reason. In Pydantic AI it is one with no `provider_url`.

Pydantic AI also drops a reason that it does not know, such as `guardrail_intervened`. The adapter now reads that from the provider's details.

## Tests

`test_agent_cut_short.py`, which also has the models that must go on working.

## Cost

A server that never gives a reason cannot be streamed in a workflow, since its whole streams and its broken ones look the same. The error says to turn streaming off, and then it works as before.

## The attempt to break it

Cut streams in their text and after a call, in the first and in a later response; the OpenAI, Anthropic, Google, Groq, Mistral and LiteLLM clients aborted. LangChain's ChatOllama and a custom model with no model_provider still committed (ollama-cut-stream-commits).
