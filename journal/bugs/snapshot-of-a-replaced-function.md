# snapshot-of-a-replaced-function: a snapshot sums 0 kg where every state has 600

**Open.** Found by a model that tested the databases from outside.

Between two reads of a snapshot, one transaction turned a column into grams and replaced the function that converts it. The second read applied the new function to the old rows.

**Promise.** All of a snapshot's reads "see the committed work of one moment" ([reports](../../docs/reports.md#what-a-snapshot-is)).

**Cause.** `sameRelationsSQL` in pgdriver's `rewritten.go` [checks columns, children, rules and policies](snapshot-of-a-replaced-column.md), but no function. By reading, a renamed label of an enum is missed too. 0.3.0 has it too.

**Proposed rule.** A snapshot is validated if any of the user's rows in `pg_proc` or `pg_enum` has since been updated or deleted by a committed transaction.

**Test.** `record/snapshot_of_a_replaced_function.py` is expected to fail.
