# Raising outcome_memory let a forgotten id commit again

## How it showed

A tester of the operator's tools found it, with real processes. An id committed, and its outcome expired. The operator raised `outcome_memory`. A retry with `first_tried` was no longer refused as `FORGOTTEN`, and paid again.

## Cause

The guard used the present setting, though each outcome is kept for the setting at its decision.

## Fix

From level 3 the configuration keeps each setting that is raised, with the time. An id that may have been first tried before that time is judged by it.

## Tests

The script `first_tried_before_outcome_memory_was_raised`.

## Cost

The configuration has a new field. An unknown id from before a raise is refused as early as it was before the raise.

## The attempt to break it

The finder's script passed with and without a home, and the id paid once. Eight raises of outcome_memory in a half-upgraded cluster under load stopped no replica. A retry of an id from before a raise at level 2 was not tried, and is [raised-memory-at-level-2](raised-memory-at-level-2.md).
