# A raise of outcome_memory before the upgrade let a forgotten id commit again

## How it showed

A tester of [first-tried-after-raised-memory](first-tried-after-raised-memory.md) suspected it, and a test of the state machine showed it. An id committed, and its outcome expired.
The operator raised `outcome_memory` at level 2, and then finished the upgrade. A retry with `first_tried` was accepted, and would have paid again.

## Cause

Only level 3 keeps the setting that is raised. Level 2 keeps the time and the digest of each version, and not its settings.

## Fix

The switch to level 3 takes the last change of the file for a raise from an unknown setting. An unknown id is refused if any setting would have refused it,
which is so if it was first tried before that change, or nearer to it than to the present. Versions that only add workers' declarations do not count.

## Tests

`TestAnIDThatWasForgottenBeforeARaiseAtLevel2IsRefusedAfterTheSwitch` and `TestTheSwitchRefusesNoIDUnderAConfigurationThatHasNeverChanged`, in `internal/txn`.

## Cost

Such an id is refused as `FORGOTTEN` even if the change raised nothing and the id has never run. That ends one `outcome_memory` after the change, and concerns only callers that give `first_tried`.
A cluster that stays at level 2 behaves as the last release did.

## The attempt to break it

A real upgrade from the last release refused the forgotten id if the raise was the second change of the configuration. If it was the first, the id paid again: see first-apply-at-level-2-not-counted.
