# typescript-timer-fires-at-once: in JavaScript, `timeoutMs: null` meant a millisecond

**Fixed.** Found by a model that tested the clients and connectors from outside.

A stage with `timeoutMs: null` timed out at once, and refunded. A reminder with the misspelt option `delay` ran at once.

**Cause.** Only the compiler checked a schedule's options.

**Fix.** An unknown option, and a time that is neither a number nor a `Date`, are refused before anything is sent.

**Test.** Two assertions among the mistakes in `sdk/typescript/test/durable.test.ts`.

**Cost.** None.
