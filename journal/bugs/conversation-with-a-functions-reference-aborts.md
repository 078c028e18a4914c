# conversation-with-a-functions-reference-aborts: a conversation cannot be returned if a tool told a reference

**Fixed.** Found by a model that was asked to break the fix of [history-in-a-record-cannot-commit](history-in-a-record-cannot-commit.md).

## How it showed

An agent's own tool returned "Booked as" and a reference to the tracking number. The workflow returned the messages, and aborted. In 0.3.0 it committed. Nor could the messages be stored.

## Cause

A result may show a held call's parts only beside its whole placeholder, which the adapters' explanation has. They explained only a result that was a bare placeholder.

## Fix

All four adapters explain each held call to which a tool's result refers. The explanation follows a text, and is the member `sluice_notice` of a plain object.
A result that may go to code is left alone, since the explanation could end up in a mail: that of a final tool, of a call by a graph's own code, or of a tool with `toModelOutput`.

## Cost

The model reads one more sentence. A conversation is still refused if its only reference is in a result that is left alone, or that is a list or an instance of a class.

## Tests

`test_a_reference_within_a_tools_result_is_explained` in sdk/python/tests/test_agent_values.py, and the second test of sdk/typescript/test/held.test.ts.
The script is internal/lab/repro/scripts/clients/conversation_with_a_functions_reference_aborts.py.

**The attempt to break it,** by a model that had not written it. A tool returned a dict with a reference, through three Python adapters. The messages could be returned, but not if a Decimal stood beside the reference, and Pydantic AI's could not be stored: see history-with-an-objects-reference-is-refused.
