# left-behind-error-ends-the-process: Node exits when left-behind code is refused

## How it showed

**Open.** A tester of recent fixes found it, as a part of [left-behind-read-ends-the-process](left-behind-read-ends-the-process.md). In TypeScript a transactional function starts a promise, and throws before it awaits that.
If the promise's code then writes, or reads after the outermost function has ended, it gets an `INVALID` error. Nothing handles that, so Node ends the process, with its other workflows' attempts. Nothing wrong is committed.

## Cause

The promise that rejects is the program's own, so the SDK cannot attach a handler to it.

## What is left to try

- Dropping the write without an error would lose data if code that is not left behind awaits the same promise, as [a dropped change in place did](shared-look-up-gives-a-copy.md).
- A call that never settles would hang such code, and would skip its `finally` blocks.
- A handler of `unhandledRejection` in the SDK would change how the whole process treats its errors.

None of these has been built. Wait for all that a function starts, as by `Promise.allSettled`, or give each promise a `catch`.

## Tests

`TestLeftBehindCodeDoesNotEndTheProcess` in internal/lab/repro is expected to fail.
