# An overload could keep a streaming step's result, and drop the mark of its events

## How it showed

A tester suspected it from reading, and a test of the gateway confirmed that the mark was dropped. A step that streams records a mark, its events and its result, in three requests. If an overload ended between them, only the result was kept. A later run would then reuse the step, and stream nothing.

## Cause

The mark is there so that a step whose events were lost is run again. But an overloaded gateway dropped every step, and so the mark too.

## Fix

An overloaded gateway still records a step of at most one byte, as each SDK's mark is.

## Tests

`TestAnOverloadDropsAStepsEventsButNotTheirMark`.

## Cost

In an overload, each streaming step of a submitted workflow logs one small command.

## Who found it

A developer found it, while fixing or attacking related code.
