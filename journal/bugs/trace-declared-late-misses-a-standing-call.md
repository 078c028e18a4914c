# A call that stood when its tool gained `undo_leaves_trace` was not covered

## How it showed

A tester found it, with real processes. A workflow opened an order and waited for approval. An operator added `undo_leaves_trace` to the tool, and another workflow's read then undid the call.
After the yes, the workflow found its cancelled order, and [committed its payment](repair-commits-on-its-own-undo.md), although the key was in force.

## Cause

A call is marked with the key when it is logged. The key was not among the tool's terms, so it could be added while calls without the mark stood.

## Fix

The key is among the tool's terms. A file that adds it is refused while a call stands or an undo is owed, as in the tester's script now. A call from a gateway that has yet to hear of the key is not logged.

The key says nothing of the past. It does not cover a call that was undone before it was applied, or one that stood when it was forced in with `--park-unroutable`, whose undo is parked for the operator.

## Tests

In `internal/gateway`, `TestATraceCannotBeDeclaredWhileACallStands`.

## Cost

To add the key to a busy tool, or to remove it, an operator must first retire the tool and wait for its calls to end. The error says so.

## The attempt to break it

A tester reran the finder's script, and the file that adds the key is now refused while the call stands. Such a tool was also called in random workflows while the configuration kept changing, with no crash. The fix is better than its bug.
