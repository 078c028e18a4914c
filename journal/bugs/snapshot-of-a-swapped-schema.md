# snapshot-of-a-swapped-schema: a snapshot sums 0 kg after a schema of functions is swapped in

**Fixed.** Found by a model that tested the fixes from outside.

Between two reads of a snapshot, one transaction turned a column into grams, and renamed the schema `next` to `api`. The second read applied the new `api.kg` to the old rows. Every state has 600 kg.

**Promise.** All of a snapshot's reads "see the committed work of one moment" ([reports](../../docs/reports.md#what-a-snapshot-is)).

**Cause.** `sameRelationsSQL` in pgdriver's `rewritten.go` [looks for changed functions](snapshot-of-a-replaced-function.md), but a schema's new name changes only `pg_namespace`. By reading, a new overload is missed too. 0.3.0 has it too.

**Fix.** A changed schema counts like a changed function. A new overload is still missed, by reading, since a snapshot cannot see a row that was inserted after it.

**Test.** The script of this name, which CI plays.

**Cost.** A `GRANT` on a schema has the open snapshots validated.
