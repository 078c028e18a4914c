# lateral-values-miss-their-workflows-write: a workflow commits on a SQL read that lacks its own write

**Fixed.** Found by a model that tested the databases from outside.

A workflow put a balance of 3, and read the row's columns as rows with `CROSS JOIN LATERAL (VALUES ...)`. It committed with the old 100. A plain read with the same `resources`, which are not the record's, is refused.
The same happened with a lateral `LIMIT a.cents`, and after an `UPDATE` of the unquoted column `Überschuss`.

**Promise.** Serializability, and [a SQL read](../../docs/protocol/drivers.md#how-statements-run) is refused if its workflow's held writes would have changed its result.

**Cause.** The results differ, but [`onlyMovedRows`](moved-row-refuses-a-sound-read.md) in pgdriver's `moved.go` excuses that. `planUses` ignores the output of a scan below a join, and `EXPLAIN` prints neither a `Values Scan`'s expressions nor a `Limit`'s.
As for the column, `token.name` in `sqltext` lowers letters that PostgreSQL leaves alone, and a name that matches no column counts as no change. 0.3.0 has it too.

**Fix.** `planUses` now lists the kinds of node that print all their expressions, and excuses no plan with an unknown kind. `VALUES`, `LIMIT` and a window's frame print none. If one of those runs for each outer row, every scan's whole output counts as used.
`sqltext` reads names as PostgreSQL does, and each name that an `UPDATE` sets must be a column. So a name that the server truncates or unescapes excuses nothing either.

To refuse every plan with a `Limit` would have brought back the refusal of a plain `LIMIT 1`.

**Test.** `TestNoReadIsExcusedByAPlanOrAStatementThatHidesAColumn` has eight such reads. The script is `record/lateral_values_miss_their_workflows_write.py`.

**Cost.** A read with a correlated `LIMIT` or `VALUES` is refused if a write has only changed its order. The error names `ORDER BY` as the cure.

**The attempt to break it,** by a model that had not written it. Ran five shapes of UPDATE before a read of other columns. With a qualified RETURNING list, a sound LIMIT 1 read is now refused: returning-refuses-a-sound-read.
