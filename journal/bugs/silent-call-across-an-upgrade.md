# silent-call-across-an-upgrade: a call from level 3 leaves no trace unless its tool said so

This bug is open. It is what is left of [repair-commits-on-its-own-undo](repair-commits-on-its-own-undo.md), and ends with level 3.

## How it showed

A cluster of 0.2.0 had a tool that did not state `undo_leaves_trace`. A workflow looked for its order and opened one. Every node was upgraded, and the upgrade was finished.
The attempt then aborted. Its retry found the cancelled order, and committed with none. With `undo_leaves_trace = true` in the old file, the retry failed, as it should.

## Cause

A call says whether it leaves a trace when it is logged, and at level 3 silence means no. `TestASilentToolsCallThatIsUndoneAfterTheUpgradeLeavesATrace` shows it.

## What was considered

The log could take every call from level 3 to leave a trace. But it cannot tell silence from `false` in such a call, and has none of the answers beneath it.
So every workflow that read before its call, and was repaired after the upgrade, would fail for good. Nor would that cover an undo from just before the upgrade, which the log has forgotten.

State `true` before the upgrade wherever it is so. 0.2.0 accepts that on a reversible tool.
