# renamed-field-of-a-step-is-zero: new code read a step's recorded 4,200 as 0

**Fixed.** Found by a model that tested the clients from outside.

## How it showed

A step worked out a refund, and its workflow paused. A release renamed the result's field from `cents` to `amount`. The new worker committed a refund of 0, in Go, and in Python where the field of a Pydantic model had a default.

## Cause

A step ran again only if its record failed to load. Both languages ignore a member that the type lacks, so the record loaded.

## Fix

In Go, a record is not reused if the type neither reads nor writes one of its members. Either test alone would also run the steps of unchanged code again, and a question that quoted their results would then be asked for ever: a type may write a total that it never reads.

A Python step may return a provider's dict with more members than its hint has. So its record has a digest of the paths that its own type drops, and is reused by a type that drops none, or just those.

The first fix in Python recorded the loaded value instead, and compared names. That [broke unchanged code](providers-dict-fails-its-step.md), and missed a field that had moved.

TypeScript has no types at run time, so a step has the option `result`, and a record is reused only if it fits that schema whole. In a submitted workflow, a step without one may return only a string, which has no shape to change.
Two ways would have needed no declaration. A digest of the function's source misses a change in a helper that it calls. To reuse no record from another process would ask a question that quotes a model's answer again after every pause.

## What is left

- A field that is new was still zero, until [new-field-of-a-step-is-zero](new-field-of-a-step-is-zero.md).

## Cost

A release that removes a field pays for the step once more, as does a record of such a dict that passes between 0.3.0 and this release. Each result is encoded once more.

## Tests

`TestAStepRunsAgainIfItsTypeWouldDropAPartOfItsRecord` in client, and `test_renamed_field_of_a_step_is_zero` in sdk/python/tests/test_steps.py. Both failed before the fix. sdk/typescript/test/durable.test.ts has the same case.
The script is internal/lab/repro/scripts/clients/renamed_field_of_a_step_is_zero.py.

**The attempt to break it,** by a model that had not written it. Unchanged Python steps that return a provider's dict failed or were never reused ([providers-dict-fails-its-step](providers-dict-fails-its-step.md)). A field that had moved into a nested model was still 0 ([moved-field-of-a-step-is-zero](moved-field-of-a-step-is-zero.md)). Go was only read.
