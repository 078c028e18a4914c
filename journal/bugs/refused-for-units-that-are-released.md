# refused-for-units-that-are-released: a trigger's take is refused for units that are then released

**Fixed.** Found by a model that checked the cluster against its clients' record.

**How it showed.** A trigger took 5 of 10 while a promise held 8. Its workflow was refused for good, and the promise was then released.

**Cause.** Sluice's check had no name of its own, and also served as the table's floor, so its failure could mean either.

**Fix.** The check is called `zz_sluice_held`, and binds only a row with held units. PostgreSQL tests checks by name, so the user's own refuse first. See [what a promise rests on](../kept-promises.md).

**Test.** `TestSluicesOwnConstraintsMeanWait`.

**Cost.** A table of 0.3.0 needs the SQL that `tools check` prints, which keeps its floor as a separate check. A new table gets no floor from Sluice.
