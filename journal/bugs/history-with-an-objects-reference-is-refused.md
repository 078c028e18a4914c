# history-with-an-objects-reference-is-refused: a conversation cannot be stored if a tool's object has a reference

**Open.** Found by a model that tested the clients and connectors from outside.

## How it showed

A tool returned `{"tracking": booking.ref("tracking")}`, and the write of Pydantic AI's messages to a record was refused. It was in all three Python adapters for `{"booking": booking}`, and for a reference beside a `Decimal`, whose messages could not be returned either.
[The guide](../../docs/frameworks.md#history) says that such placeholders are stored as words, and [the earlier fix](conversation-with-a-functions-reference-aborts.md) covers a plain object. 0.3.0 has it too.

## Cause

Both are in `_tx/held.py`. `as_history` rewrites the explaining text and the *other* messages, but not the members beside `sluice_notice`, which Pydantic AI keeps as an object.
`held_in` skips a dict that is not `is_plain`, as one with a `Placeholder` or a `Decimal` is.

## Proposed rule

Explain the references in any dict, and rewrite the whole of the object that has the notice.

## Tests

The script is internal/lab/repro/scripts/clients/history_with_an_objects_reference_is_refused.py.
