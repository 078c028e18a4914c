# A submitted workflow ran with the context of the request that loaded the SDK

## How it showed

A tester of recent fixes found it, in TypeScript. A server imported the SDK during Ada's request, and the workflow that Bob submitted later committed as Ada.

## Cause

The fix of [submitted-inherits-a-context](submitted-inherits-a-context.md) used the context in which the module was loaded.

## Fix

The SDK makes an `AsyncResource`, and deletes the properties in which Node keeps its contexts. Node has no call for that. If a release renames them, the SDK has the loader's context again, and the test fails. It was run on Node 20 only.

## Tests

"a request during which the SDK is loaded leaves it no context", in `durable.test.ts`.

## Cost

A store that `enterWith` set before the SDK was loaded no longer reaches workflows or functions.

## The attempt to break it

A second tester ran the finder's script again on real processes, and it held. Nothing new was tried.
