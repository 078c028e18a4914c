# input-read-late: TypeScript read an input some ticks after its call

## How it showed

A loop reused one object for its calls. A transactional function, `submit`, and `set` outside a function each committed the last value for every call. A tester of the clients found it.

## Cause

They parsed or encoded the input only after an `await`, or when the function's turn came.

## Fix

A transactional function parses its input at the call. The others take a copy there, as does a hosted function whose schema is asynchronous. A part that the schema does not copy, as with `z.any()`, may be a record and stays shared. The call fails if its caller has changed such a part before the function's turn.

## Tests

"An input is taken at the call" and "nested functions still share a record" in sdk/typescript/test/values.test.ts.

## Cost

The input is copied or encoded again.

## The attempt to break it

The finder's script passes. A loop that reuses one object wrote each of its three values, and inputs with a Set, a Map, a Date, a bigint and a cycle were accepted. Two concurrent calls that share a z.any() object which one of them changes are now refused, as the changelog says.
