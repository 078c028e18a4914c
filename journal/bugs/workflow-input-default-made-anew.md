# workflow-input-default-made-anew: an order was stored under one id, and mailed under another

## How it showed

A tester of the clients and connectors found it, in TypeScript and Python. A submitted workflow's input had a random id as a default. A step drafted a mail with it, and a repair reused the draft
but stored the order under a new id. A question that quoted the input was asked until the workflow was parked.

## Cause

The submission has the input as it was given, and each run parsed that anew.

## Fix

If parsing adds to the input, the first run records the filled input beside the workflow's steps, and every run parses that. The submission itself cannot be filled:
one that is sent again would have other input, and a caller over HTTP has no schema. In Python a parameter's own default is recorded if it is a string, a number, a date or a UUID. Any other stays the object that it is.

A transform or a validator may make a value that no input can fix. So each run parses its input twice, and the workflow fails with `INVALID` if the two differ in JSON. Go's decoding has no defaults.

## Tests

"every run has the same defaults in its input", in sdk/python/tests/test_durable.py and sdk/typescript/test/durable.test.ts.

## Cost

A workflow whose input leaves out a default logs that input once more. Each run parses its input several times.
