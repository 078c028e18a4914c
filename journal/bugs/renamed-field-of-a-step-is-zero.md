# renamed-field-of-a-step-is-zero: new code read a step's recorded 4,200 as 0

**Fixed** in Go and Python. Found by a model that tested the clients from outside.

## How it showed

A step worked out a refund, and its workflow paused. A release renamed the result's field from `cents` to `amount`. The new worker committed a refund of 0, in Go, and in Python where the field of a Pydantic model had a default.

## Cause

A step ran again only if its record failed to load. Both languages ignore a member that the type lacks, so the record loaded.

## Fix

A record is not reused if the type neither reads nor writes one of its members. Either test alone would also run the steps of unchanged code again, and a question that quoted their results would then be asked for ever: a type may write a total that it never reads, and a validator may read a name that is never written.

A Python step may return a provider's dict with more members than its hint has. The loaded value is then recorded, so that the same code reuses it.

## What is left

- A field that is new is still zero, or has its default, as in an input.
- A TypeScript step has no schema for its result, so new code is given the old JSON as it is.
- A Python result with more members than its type is not reused if a validator also keeps it from being recorded as loaded.

## Cost

A release that removes a field pays for the step once more, as does a record that 0.3.0 made of such a dict. Each result is encoded once more.

## Tests

`TestAStepRunsAgainIfItsTypeWouldDropAPartOfItsRecord` in client, and `test_renamed_field_of_a_step_is_zero` in sdk/python/tests/test_steps.py. Both failed before the fix.
The script is internal/lab/repro/scripts/clients/renamed_field_of_a_step_is_zero.py.
