# nested-function-gets-a-copy: a nested function's change to a record was lost

## How it showed

A tester of the clients and connectors found it, in TypeScript. One transactional function read an order and passed it to another, which set `shipped` in place. The workflow committed without the write.

## Cause

A function is given what its schema makes of its input, and `z.object` makes a copy. Python passes the object itself, and Go has no transactional functions.

## Fix

In the input of a nested call, each record or part of one takes the place of its copy, if the two are equal. If the schema has made something else of it, as by leaving members out, the function gets that.
A change to it cannot be written back, so the outermost function throws a `TypeError`, unless that very value is [set as its own record](logged-copy-hides-a-lost-change.md). Objects that are no records are copied as before, so a caller may still reuse its own.

## Tests

"a nested function changes the very record that it is given", in sdk/typescript/test/records.test.ts.

## Cost

Each nested call walks through the function's records. A function that used its input as a scratch copy of a record now changes the record, as the guide has always said.

## The attempt to break it

No lost write was seen. But a nested call that is given 3,000 records by a narrower schema now loses the worker's lease (nested-list-blocks-the-worker), and the new TypeError is thrown even if the record has been set (set-record-still-refused).
