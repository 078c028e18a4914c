# part-of-a-default-is-copied: a tool wrote into a copy of an outbox that was inside its default

**Closed** by rule 5 of [the contract](../sdk-contract.md): the shared part is frozen, so a change to it is a `TypeError`.

## How it showed

**Open.** A developer found it while fixing [copied-default-swallows-an-effect](copied-default-swallows-an-effect.md) in TypeScript. A tool's schema had `.default(() => ({ outbox }))`, where the outbox was the program's own array.
The workflow committed, and the tool added its mail to a copy of the outbox.

## Cause

The SDK copies the arrays, plain objects, maps and sets inside a default, since Zod would [share them between workflows](schema-default-shared-between-workflows.md).

## What was tried

A default that yields the same object each time is no longer copied for a tool. This one yields a new object with the same member, and so does `.default({ vouchers: [] })`, whose list must be copied.
Zod shows a library only what a default yields, so the two cannot be told apart. To copy neither would let one call's voucher into the next call's effect, which takes a more ordinary program.

Let the tool's function use the shared object directly, or make it an instance of a class, which is never copied.

## Tests

`TestAToolGetsASharedPartOfItsDefault` in internal/lab/repro is expected to fail.
