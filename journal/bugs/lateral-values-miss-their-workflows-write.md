# lateral-values-miss-their-workflows-write: a workflow commits on a SQL read that lacks its own write

**Open.** Found by a model that tested the databases from outside.

A workflow put a balance of 3, and read the row's columns as rows with `CROSS JOIN LATERAL (VALUES ...)`. It committed with the old 100. A plain read with the same `resources`, which are not the record's, is refused.
The same happened with a lateral `LIMIT a.cents`, and after an `UPDATE` of the unquoted column `Überschuss`.

**Promise.** Serializability, and [a SQL read](../../docs/protocol/drivers.md#how-statements-run) is refused if its workflow's held writes would have changed its result.

**Cause.** The results differ, but [`onlyMovedRows`](moved-row-refuses-a-sound-read.md) in pgdriver's `moved.go` excuses that. `planUses` ignores the output of a scan below a join, and `EXPLAIN` prints neither a `Values Scan`'s expressions nor a `Limit`'s.
As for the column, `token.name` in `sqltext` lowers letters that PostgreSQL leaves alone, and a name that matches no column counts as no change. 0.3.0 has it too.

**Proposed rule.** Excuse a read only if each node of its plan is of a kind that is known to print all its expressions, and a `Limit` is not on a nested loop's inner side. Lower only ASCII.

**Test.** `record/lateral_values_miss_their_workflows_write.py` is expected to fail.
