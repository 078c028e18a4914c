# async-schema-reorders-calls: a call whose schema is asynchronous was overtaken

## How it showed

In TypeScript `Promise.all([pack(order), ship(order)])` delivered `ship` first, if the schema of `pack` had an asynchronous refinement. A tester of the SDKs' values found it.

## Cause

Since the fix of [bad-argument-after-commit](bad-argument-after-commit.md), the call took its place only when its schema had answered. An input that JSON changes, such as one with a `Date`, had always waited so.

## Fix

No call waits for its schema. If that is asynchronous, the call is sent as it was given, and a worker checks its arguments as it does for any caller. The check that the input survives JSON runs beside the call, and aborts the attempt if it fails.

## Tests

"A call with an asynchronous schema keeps its place" in sdk/typescript/test/values.test.ts.

## Cost

With an asynchronous schema, an argument that names a resource is refused if it has another spelling, and the refusal gives the right one. "An argument that names a resource has one spelling" now expects that. An input that JSON would change aborts the attempt, where it was an error that the function could catch. At level 2 such a held call is checked only against its JSON Schema, as it was in the last release.

## The attempt to break it

A second tester ran the finder's script again on real processes, and it held. So did eight further calls with a schema that takes 200 ms: arguments that it refuses, a `Map`, a `Date`, calls that nobody awaited, and an input that was changed after the call. No bad call committed. A reversible call with a `Date` does reach its function, as a string, and is undone when the attempt aborts.
