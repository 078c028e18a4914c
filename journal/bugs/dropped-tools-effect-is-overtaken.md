# dropped-tools-effect-is-overtaken: a successor's effect overtook that of a tool which had been dropped by force

## How it showed

**A part is open.** A tester of recent fixes found it, as a gap in the fix of [forced-change-reorders-effects](forced-change-reorders-effects.md). An "add 5" was owed when an operator forced a file that replaced `add` by `set` on the same counter.
A "set 100" went out at once. The operator brought `add` back and retried its effect, and the counter ended at 105.

## Cause

The effects of a tool that commutes with all its neighbours have no ordering keys. The guard looked only at tools that are in both files.

## Fix

A file that drops a held tool whose effects are owed is refused, even by force, if it has another on those resources and only one of the two is ordered.

## What is open

The successor can still come in a later file, which knows nothing of the dropped tool. So can the tool itself, under another `order`. And two tools that each commute with themselves are taken to be one tool under two names.
To refuse every such drop would close all of these, but `--park-unroutable` is promised to apply a file that drops a tool. What is left to try is to keep a dropped tool's resources in the log while its effects are owed, and to have held calls wait on them. That has not been built.
Until then, resolve the parked effects before you add a tool on their resources.

## Tests

`TestAToolIsNotReplacedByARivalWhileItsEffectIsOwed` in internal/node. `TestALaterRivalDoesNotOvertakeTheEffectOfADroppedTool` shows the open part, and is expected to fail.

## Cost

The command that changes the configuration has a new field. An operator replaces such a tool in two steps, which the error names.

## The attempt to break it

A tester reran the finder's scripts. The replacement is now refused, and a tool that comes back under another order is still overtaken, as the entry says. A file that only drops a tool's last rival is refused too, with advice that does not fit (forced-drop-of-a-rival-is-refused). The fix is better than its bug.
