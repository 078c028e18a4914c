# silent-call-across-an-upgrade: a call from level 3 leaves no trace unless its tool said so

**Closed** by this rule: a call from level 3 that is undone at level 4 leaves a trace, unless its tool said `false` when the upgrade was finished.
It was what was left of [repair-commits-on-its-own-undo](repair-commits-on-its-own-undo.md).

## How it showed

A cluster of 0.2.0 had a tool that did not state `undo_leaves_trace`. A workflow looked for its order and opened one. Every node was upgraded, and the upgrade was finished.
The attempt then aborted. Its retry found the cancelled order, and committed with none. With `undo_leaves_trace = true` in the old file, the retry failed, as it should.

## Cause

A call says whether it leaves a trace when it is logged, and at level 3 silence means no. `TestASilentToolsCallThatIsUndoneAfterTheUpgradeLeavesATrace` shows it.

## What was considered

The log could take every call from level 3 to leave a trace. But it cannot tell silence from `false` in such a call, and has none of the answers beneath it.
So every workflow that read before its call, and was repaired after the upgrade, would fail for good. Nor would that cover an undo from just before the upgrade, which the log has forgotten.

`upgrade finish` could refuse while a tool is silent, and wait for the calls that were logged under silence. But a worker of 0.2.0 cannot state the key, and may go on hosting functions.
And a call can stand for days behind an approval.

## The fix

The command that raises the level names the tools that say `false`, which is what the log lacked. A call that follows the rules of level 4 says so itself, so the rule also covers
a gateway that logs a call just after the switch and has not heard of it. The list names the harmless tools, so that one which it misses errs on the safe side (`txn/level3_trace.go`).

Such a trace has no digest of its undo. So the log cannot tell whether the service answers a later call with the cancelled order, and refuses any later call that it would have compared.

An undo from before the switch was made under the rule of 0.2.0, and the log has no record of it.
