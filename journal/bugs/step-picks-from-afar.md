# step-picks-from-afar: a reused step gives a copy of an object that it reached through other code

## How it showed

This is what remains of [step-picks-from-closure](step-picks-from-closure.md), and the author of that fix found it. **It is open.** A Python step returns an object that it has reached through a global, an attribute of a plain class, or another function's closure. The first run gets that very object, and a later run a copy, so a change to it is lost. Give the step what it picks from as its input, or have it return a key.

## Cause

Sluice looks for the object only in the step's input, its function's records, and the plain data that its own function holds.

## What was tried

The search was widened to the step's closure. Following every reference would walk through the whole process at each step. Copying in the first run too, as TypeScript and Go do, would silently lose the writes of programs that work today.

## Tests

`TestStepPicksFromAfar` in internal/lab/repro, which is expected to fail.
