# same-column-name: a SQL result with two columns of one name lost one of them

## How it showed

A tester of the connectors found it. `SELECT sum(paid), sum(owed)` gave `{"sum":100,"sum":5}`, of which the Python SDK kept the last. After `RETURNING *` over a join, the agent saw one `id` and the undo used the other.

## Cause

Each column's name became a member's name as it was, and readers of JSON differ over a name that is repeated.

## Fix

The first such column keeps its name, so every undo and reference means what it meant. The others get a suffix, as in `id_2`.
We did not refuse the statement, because an irreversible one would be refused only after its workflow had committed.

The fix applies at every level. If an old gateway makes such a read and a new one checks it, or the reverse, the intent is stale, and nothing commits on it.

## Tests

`TestEdgesOutsideTheLane`, in `internal/gateway/driver/pgdriver`.

## Cost

Code that relied on seeing the last of such columns now sees the first. While gateways of both releases run, a workflow with such a read may be repaired until it aborts with a retryable error.

## The attempt to break it

The finder's script, with its undo, now holds. A read with eight columns, among them unnamed ones, three called a and two called a_2, returned all eight values under distinct names, and passed its check at the commit. Gateways of two releases were not mixed.
