# history-with-an-objects-reference-is-refused: a conversation cannot be stored if a tool's object has a reference

**Fixed.** Found by a model that tested the clients and connectors from outside.

## How it showed

A tool returned `{"tracking": booking.ref("tracking")}`, and the write of Pydantic AI's messages to a record was refused. It was in all three Python adapters for `{"booking": booking}`, and for a reference beside a `Decimal`, whose messages could not be returned either.
[The guide](../../docs/frameworks.md#history) says that such placeholders are stored as words, and [the earlier fix](conversation-with-a-functions-reference-aborts.md) covers a plain object. 0.3.0 has it too.

## Cause

Both are in `_tx/held.py`. `as_history` rewrites the explaining text and the *other* messages, but not the members beside `sluice_notice`, which Pydantic AI keeps as an object.
`held_in` skips a dict that is not `is_plain`, as one with a `Placeholder` or a `Decimal` is.

## Fix

The references in any dict are explained. An object that has the notice is rewritten whole, but only where a framework keeps a tool's result in a message.
To rewrite it anywhere would store words for a tracking number, in a program that keeps the result as data. The Vercel adapter had both mistakes.

## Tests

`test_a_placeholder_in_an_object_is_explained_whatever_is_beside_it` and `test_a_tools_object_is_history_only_within_a_message` in sdk/python/tests/test_agent_values.py, and sdk/typescript/test/held.test.ts.
The script is internal/lab/repro/scripts/clients/history_with_an_objects_reference_is_refused.py.

**The attempt to break it,** by a model that had not written it. Three Python adapters stored histories whose dict had its reference in a nested model, or in a list beside a Decimal. A result that is itself a list or a model was refused, which is a recorded cost.
