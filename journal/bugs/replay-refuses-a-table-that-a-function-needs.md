# replay-refuses-a-table-that-a-function-needs: a whole restore is taken for half a one

**Fixed.** Found at ac61a7e0 by a model that tried to break [the fix that caused it](replay-doubles-adds-after-half-a-restore.md). No release had it.

**How it showed.** The shop had a function that `RETURNS SETOF stock`. A whole dump was loaded into a new database, and lacked three orders. `sluice replay` applied none, and said that the restore "did not replace" `stock`. 0.5.0 replayed all three, and so did this code without the function.

**Cause.** A table was taken to be older than the restore if its OID was below that of Sluice's function. But `pg_dump` makes a table early if a function needs its row type.

**Fix.** If such a function lies between the two, the table counts as left only if one of its indexes is that old too. A dump never makes an index early.

**Test.** `TestAReplayWritesToNoTableThatItsRestoreHasLeft`, with a function of the table and one of a view.

**Cost.** A table that was left is missed if it has only new indexes, and such a function lies between.

**Left.** By reading, a domain or a composite type of a table's rows has the table made early too, and `pg_upgrade` renumbers functions but not tables. The replay would then stop, and its message names the way on.
