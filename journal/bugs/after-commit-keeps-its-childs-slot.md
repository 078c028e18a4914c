# after-commit-keeps-its-childs-slot: committed workflows kept all of a Python worker's slots

**Fixed.** Found by a model that was asked to break the fix of [overdue-workflows-exceed-their-slots](overdue-workflows-exceed-their-slots.md), which had caused it.

## How it showed

Two workflows on a worker with two slots each submitted a child, and waited for it in `after_commit`. No child started, and the worker took no work again. With `branches=2`, a loser's thread likewise kept its slot after the commit.

## Cause

That fix had the worker count its own functions, until each had ended with its hooks and its branches.

## Fix

A workflow's slot is free once it has committed, as it is for the cluster. A worker that stops still waits for its hooks.

## Cost

Hooks and losing branches do not count towards `workflow_slots`, as in 0.3.0.

## Tests

The script is internal/lab/repro/scripts/clients/after_commit_keeps_its_childs_slot.py.

**The attempt to break it,** by a model that had not written it. I read the change, and its script and the first bug's script pass. I tried nothing new.
