# left-behind-error-ends-the-process: Node exits when left-behind code is refused

## How it showed

A tester of recent fixes found it, as a part of [left-behind-read-ends-the-process](left-behind-read-ends-the-process.md). In TypeScript a transactional function starts a promise, and throws before it awaits that.
If the promise's code then writes, or reads after the outermost function has ended, it gets an `INVALID` error. Nothing handled that, so Node ended the process, with its other workflows' attempts. Nothing wrong was committed.

## Cause

The promise that rejects is the program's own, so the SDK cannot attach a handler to it.

## Fix

When the SDK first throws an error at such code, it begins to listen for `unhandledRejection`. It turns a rejection into a warning only if the error is one of those, and the promise belongs to a function that has thrown.
That function's writes have been dropped already, so nothing is lost. Code that is not left behind, and that awaits the same promise, still gets the error and must handle it.
At any other rejection the SDK stops listening and rejects again, unless the application listens too. So Node treats that error as it always did.

Dropping the write without an error would lose data if other code awaited the same promise, and a call that never settled would hang such code. In Python a task's error does not end the process.

## Tests

`TestLeftBehindCodeDoesNotEndTheProcess` in internal/lab/repro. It used to record errors with a listener for `unhandledRejection`, which Node calls whatever the SDK does. It now records those at which Node would exit.

A developer who did not write that change checked it, and found the test as strict in what it demands. It fails without the fix, and also if the SDK excuses its error in code that is not left behind.
The two old cases, run with no listener at all, end the process without the fix and pass with it. The new test had lost their form, a callback that is given to `then`, so the second reader put that back beside the `async` function.

## Cost

The process gains a listener. An application's own listener is still told of these errors, and `--unhandled-rejections=strict` still ends the process, since both are the application's choice.

## The attempt to break it

A tester found that a late write, bare or under `finally` and `Promise.all`, no longer ends a real Node process, and that an unrelated rejection still does.
The process still ended if the left-behind code wrapped the SDK's error in its own. No regression was found.

The SDK now also excuses an error whose `cause` is its own, at any depth, and an `AggregateError` of such errors only. `TestAWrappedStopDoesNotEndTheProcess` shows that.
An error that the code throws with no such cause still ends the process, which is no bug of the SDK's. It is the program's own unhandled rejection, and cannot be told from one that must stay fatal.

A tester of that change found that a stop which is wrapped as a cause no longer ends a real Node process. A mixed or empty `AggregateError`, a cyclic cause and a thrown `null` still end it. No regression was found.
