# resource-named-before-parsing: two spellings of one value were two resources

## How it showed

Two workflows spent 3 and 4 of a balance of 10, and left 7. One gave the account's UUID, or the customer's address, in upper case. A tester of the clients found it.

## Cause

The gateway names a resource from the JSON, and the function is given the parsed value.

## Fix

A worker refuses a call if an argument that names a resource has another spelling after parsing, and that spelling parses to the same value. The refusal says how to spell it. For a held call that is part of [the check before the commit](bad-argument-after-commit.md). A caller that has the function sends the parsed spelling, unless its schema is [asynchronous](async-schema-reorders-calls.md). A transform whose output is not an input, as from a day to a `Date`, has no such spelling and is left alone.

## Tests

"An argument that names a resource has one spelling" in sdk/python/tests/test_value_meaning.py and sdk/typescript/test/values.test.ts, and `TestAWorkerChecksTheArgumentsOfAHeldCallBeforeTheCommit` in internal/node.

## Cost

Each such argument is parsed again, by the caller and by the worker.

## The attempt to break it

The finder's script passes. A UUID in upper case from a caller without the function was refused with its right spelling, through the worker's own gateway and through another. Python and TypeScript callers that have the function sent the corrected spelling. Go's part was read and not run.
