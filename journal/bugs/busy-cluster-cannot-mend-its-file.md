# busy-cluster-cannot-mend-its-file: the changes that an upgrade asks for were refused under load

**Fixed.** Found by a model that followed the changelog on a loaded cluster of 0.4.0.

**How it showed.** A file that gave `min_rows = 1` to a busy statement, for a placeholder's sake, was refused three times running, since effects were owed through it.
By reading, a merge of two busy services could not be made at all. Its refusal advises a file that retires their tools, and a new gateway refused that file, which still had both. So it did any other change, such as a failed service's new `url`, until the whole file was mended.

**Cause.** `min_rows` was among a tool's terms. And each new file had to state everything, although the stored one went on working without.

**Fix.** An irreversible statement may go from no `min_rows` to 1 while it is owed. An owed one that then touches no row is parked. At level 5 a file may lack whatever the stored one lacks.

**Tests.** `TestAnOwedStatementMayComeToPromiseOneRow` and `TestAtLevel5AFileIsMendedInSteps`.
