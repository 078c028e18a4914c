# forced-drop-of-a-rival-is-refused: a forced drop was refused with advice that did not fit

## How it showed

A tester of recent fixes found it. A `cancel` was owed, and an operator forced a file that dropped that tool and kept `book`, which commutes with itself on the same resources. It was refused, and the error spoke of an added tool.

## Cause

Without its rival, `book` has no ordering keys, so a later booking would overtake the parked cancel. [The guard](dropped-tools-effect-is-overtaken.md) is right to refuse that, but its words covered only a successor.

## Fix

The error and the manual name this case, and the way that works: force a change of the tool's request, which parks its effects, resolve them, and then drop it.

## Tests

`TestAToolIsNotReplacedByARivalWhileItsEffectIsOwed` in internal/node checks the advice.

## Cost

Such a drop takes two steps, where it took one at ac2fae30.

## The attempt to break it

A tester reran the finder's script and its control. The drop is still refused, and the error now names the case and a way round, which the tester did not walk through. The control is applied and parks its effect. Only words have changed, and the fix is better than its bug.

A tester followed the error's advice to its end with done, with give-up, and with retry on a cluster with a home. The forced change of the request parked the cancel, a later booking waited behind it, and the drop was refused until the cancel was resolved. The drop was then applied without force, each booking was sent once, a retried cancel went first, and nothing stayed parked. The advice works, and the fix is better than its bug.
