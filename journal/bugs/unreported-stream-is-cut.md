# unreported-stream-is-cut: a LangChain agent can commit on a cut stream that its model's class hides

**Closed** by [rule 6 of the contract](../agents-contract.md): an answer with no stated reason for stopping is no evidence.

## How it showed

A developer found it while fixing [ollama-cut-stream-commits](ollama-cut-stream-commits.md), and noted it in 3bde3bf3 as what remains of that bug. A model's class reads a stream within `_generate`, and joins it as plain text, or in a thread that lacks the request's context.
The connection is lost at "Paid. Now I will bo", the class returns that with no reason for its end, and the payment commits without the booking.

## Cause

These two executions give the adapter the same response from the same call:

1. The class has read a stream that was cut, and has not noticed. The workflow must abort.
2. The class has had a whole response from a server that gives no reasons. The workflow must commit, since [the guide](../../docs/frameworks.md) names that as the way to use such a server.

## Fix

None is possible while the second commits. The class must raise an error unless its stream has ended, or make a `ChatGenerationChunk` of each piece in the request's own context, which has the adapter check it.

## Tests

The case named for this bug in `test_agent_cut_short.py`.

## Attempts that failed

Requiring a reason of every response made that test pass. But `test_a_server_that_never_gives_a_reason_works_without_streaming` then failed, and such a server could not be used in any way. So did a class that passes on another model's whole stream.

Requiring one only after the model has given one in the same run was not built. It misses a cut in the first turn, and any class that never copies a reason, as the test's does not.
