# typescript-append-alters-other-elements: an append rewrites a list's other items

**Fixed.** Found by a model that tested the clients and connectors from outside.

## How it showed

Under `z.coerce.date()`, an append turned another event's `01:30:00.123456+02:00` into `23:30:00.123Z`. Under `.catch([])` it erased the whole list. Python dropped nanoseconds in the same way.

## Cause

A write compared only the names of members with what was stored.

## Fix

Within a list or an object, each value that is written as it was read keeps its stored text, if the record then reads alike. TypeScript refuses to replace a list of which its schema has dropped items.
Go's `time.Time` loses nothing, and Go is unchanged. It still respells an item's `10.50` as `10.5`.

## Cost

A write that keeps another spelling loads the record twice more. To respell the items on purpose, delete the record and set it.

## Tests

"an append keeps" in sdk/typescript/test/fidelity.test.ts and sdk/python/tests/test_long_numbers.py.

**The attempt to break it,** by a model that had not written it. Replaced and removed items under lossy types. In both SDKs a new item took a stored value of the item whose place it had. An item that is both moved and edited still loses its precision.
