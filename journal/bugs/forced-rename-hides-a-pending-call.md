# A forced rename of a tool's resources hid its pending calls

## How it showed

A developer saw it in the code, and confirmed it with a test. A workflow held a berth, and an operator renamed the purchase's `resources` with `--park-unroutable`. The workflow aborted, and its undo was parked.
Another workflow did not wait for that undo, was refused the berth, and committed "sold out". [The same change without force](hold-resources-change-under-a-pending-hold.md) was refused already.

## Cause

A pending call, an undo and an effect keep the names of their resources from when they were made, and new calls wait only on the new names.

## Fix

From protocol level 3, a tool cannot lose a resource while anything is owed through it, even by force, and even if that is parked. The same goes for a purchase and the resources of its hold. Resources may still be added by force.

## Tests

`TestAForcedRenameOfResourcesDoesNotHideAPendingHold` and `TestAForcedChangeMayAddAResourceButNotRenameOne`.

## Cost

A route has a new field. An operator who must force a change makes it in two steps: the other terms first, and the resources when all that was parked has been resolved.

A tool may still be dropped by force. Its successor must then name the same resources until the parked calls are resolved, as any two tools that touch one thing must.

## The attempt to break it

With a call pending, forced renames of the resources of a tool and of a purchase were refused, and were accepted after the undo. Adding or reordering resources, changing a path and renaming the resources of an idle tool still worked. Giving a purchase another hold with other resources passed by force, which is the case of a successor above.

## A successor with other resource names is no bug

A developer confirmed that such a successor does not wait for the dropped tool's parked undo. The force is not the cause: it would not wait for the old tool's calls either if that tool had been kept.
Resource names are all that Sluice knows of what two tools share, and the promise of a serial order has always had the [condition](../../docs/conditions.md) that a tool's resources cover all that it touches.
Nothing in a file says that one tool succeeds another, so a refusal could not tell a successor from an unrelated tool. The safe way is in [the guide](../../docs/operations.md): give the successor the old names too, until the parked calls are resolved.
`TestTheSuccessorOfADroppedToolWaitsForItsParkedUndo` in internal/node shows that it then waits.
