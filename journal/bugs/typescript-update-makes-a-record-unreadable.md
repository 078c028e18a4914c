# typescript-update-makes-a-record-unreadable: `update` respells numbers that it does not name

**Fixed.** Found by a model that tested the clients from outside.

## How it showed

Python stored the float `1e16`. A TypeScript `update` of another member wrote it as an integer, which every later read took for a `bigint`.

## Cause

The SDK kept a record as parsed numbers, and encoded all of it again. Python did too, and made 10.5 of 10.50.

## Fix

Both SDKs keep the text of a stored record's numbers, as Go does. Only the copy that code is given has parsed numbers.

## Cost

TypeScript scans each record's text once more, and encodes it for each copy.

## Tests

"an update keeps the text" in sdk/typescript/test/fidelity.test.ts, which failed before the fix, and `test_an_update_keeps_the_text_of_other_numbers` in sdk/python/tests/test_long_numbers.py.

**The attempt to break it,** by a model that had not written it. Updated, searched and replaced records with 10.0 and 10.50 from both SDKs. Numbers that were not named kept their text.
