# A cut stream still committed with ChatOllama, or with a model class of the user's

## How it showed

A tester of the adapters found it, as a gap in the fix of [stream-without-an-end-commits](stream-without-an-end-commits.md). An agent paid, its next response stopped at "Paid. Now I will bo", and the workflow committed.
With `ChatOllama` that happened even without `on_event`. With a model whose `_generate` calls `generate_from_stream`, a payment of 12500 that was cut off in its arguments committed as 125.

## Cause

The adapter checked only the streams that LangChain itself reads, and these models read their own within `_generate`.
It also took a response without a `model_provider` for a scripted model's. `ChatOllama` names its provider only in the last chunk, which a cut stream lacks.

## Fix

A response is a stream's if a `ChatGenerationChunk` was made while `_generate` or `_agenerate` ran. It then gets the same checks as any stream, before it is recorded.
A model that passes on another model's `stream` needs no reason of its own there, since that stream has been checked.

A scripted model is now known by its class: it is one of LangChain's fake models, or a subclass.

A model class that reads a stream without making LangChain's chunks, or in a thread without the request's context, must notice a cut by itself. Its response looks just like one that arrived whole from a server that gives no reasons. That is the open [unreported-stream-is-cut](unreported-stream-is-cut.md).

## Tests

`test_a_model_that_always_streams_needs_an_end` and the two tests after it, in `test_agent_cut_short.py`.

## Cost

A model class that streams and never gives a reason now fails its request, even if it is only a script. The error says to give a `finish_reason` in the last chunk, or to turn streaming off, which helps unless `_generate` streams too.
The adapter wraps the constructor of `ChatGenerationChunk`, two more private methods of `BaseChatModel`, and the `_generate` and `_agenerate` of each class that a workflow uses. Outside a workflow they behave as before.

## The attempt to break it

Ran whole and cut streams through ChatOllama, ChatLiteLLM, a model class of the user's and seven classes that wrap another model; every whole stream committed, and every response that really was a cut stream aborted. The new patches make any request with LangChain's `model=` option raise a TypeError, even outside a workflow, as an older patch already did unless the model had cache=False (model-option-raises).
