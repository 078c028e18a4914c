# dropped-tools-effect-is-overtaken: a successor's effect overtook that of a tool which had been dropped by force

## How it showed

A tester of recent fixes found it, as a gap in the fix of [forced-change-reorders-effects](forced-change-reorders-effects.md). An "add 5" was owed when an operator forced a file that replaced `add` by `set` on the same counter.
A "set 100" went out at once. The operator brought `add` back and retried its effect, and the counter ended at 105.

## Cause

The effects of a tool that commutes with all its neighbours have no ordering keys. The guard looked only at tools that are in both files.

## Fix

The first fix refused a file that dropped a held tool whose effects were owed, if it had another on those resources and only one of the two was ordered. That left three ways open.
The successor could come in a later file, which knew nothing of the dropped tool. So could the tool itself, under another `order`. And two tools that each commuted with themselves were taken for one tool under two names.

Now, from level 3, the configuration's row remembers what ordered a dropped tool's effects, until a change finds that nothing is owed through it in any home. A tool that ceases to be held counts as dropped.
Meanwhile no file and no declaration may have a held tool on its resources, unless the two were declared to commute, both have ordering keys, or both go out in one service's transactions.
A tool that comes back is held to the rules for one that has stayed. A worker's declaration can no longer give a rival to a tool whose effects an earlier change has parked, either.
The search for a dropped tool's effects covers every service, since a forced change may have moved the tool first.

To have held calls wait on a dropped tool's resources was not built. It would have put a new wait into every commit's path, where a refusal touches only changes of the configuration.

## Tests

In internal/node, `TestAToolIsNotReplacedByARivalWhileItsEffectIsOwed` and the tests that follow it, among them `TestALaterRivalDoesNotOvertakeTheEffectOfADroppedTool`, which was expected to fail.
They cover a home, a restore and a worker's declaration, and follow the error's advice to its end. `TestWhichLaterToolsOvertakeADroppedOne` in internal/catalog.

## Cost

The configuration's row and the two commands that change it have a new field. An operator replaces such a tool in two steps, which the error names, and now also to rename one that commutes with itself.
A worker that declares a rival cannot start until the parked effects are resolved. While a tool is remembered, each change reads the owed effects, up to the existing bound of 200,000.
Beyond that bound an effect is still missed if its tool was moved to a service that is owed nothing. A tool that was dropped at level 2 is not remembered.

## The attempt to break it

After the first fix, a tester reran the finder's scripts. The replacement was refused, and a tool that came back under another order was still overtaken. A file that only drops a tool's last rival is refused too, with advice that does not fit (forced-drop-of-a-rival-is-refused). That fix was better than its bug.

A tester tried the second fix with eighteen series of forced files, on real processes. A later rival was refused, also after a restart of the whole cluster, after a move to another service, and after the tool's return.
Each such file applied once the parked effect had been given up. Successors with ordering keys waited, on either service. Homes and workers' declarations were not tried.

One way was still open at 55158dcb. Force a tool to another service that is owed nothing, with or without a drop in between, and then force new `resources` on it. That is applied, and a "set 100" overtook the parked "set 5".
`checkResourcesStay` does not search if the tool's present service is owed nothing. 8371b97a does the same, so this is no regression. The fix is better than its bug.

`checkResourcesStay` now searches every service, which `TestAToolThatWasMovedByForceKeepsItsResourcesWhileItsEffectIsOwed` shows.
