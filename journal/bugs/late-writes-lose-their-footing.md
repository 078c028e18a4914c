# late-writes-lose-their-footing: four ways in which another program could rule out a booked write

**Fixed.** Found by reading, and each repeated against PostgreSQL. All but the third came with [the smaller guard](../prepared-promises.md). 0.4.0 has the comparison that caused the third.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `TRUNCATE` of a partition that a nightly job had added took a pinned row away during the call | PostgreSQL copies no `TRUNCATE` trigger to a new partition, and only `tools check` noticed | The event trigger adds it. Where it is missing all the same, as with `migrations_drain`, the table's writes are early | `TestASharedRowIsKept` |
| At REPEATABLE READ, `CREATE UNIQUE INDEX CONCURRENTLY` passed a promise that had opened while it waited | It looked with its old snapshot, as `DROP INDEX CONCURRENTLY` must, which may not write | Every command asks `is_kept`, but for that one | `TestAMigrationCannotBreakAPromise` |
| An insert stayed late because its workflow added to a row with its parent's table name and key, in another database. Nothing kept the real parent | A fold has the rows of all its databases, and `hasParent` compared only names | It compares services too | `TestAParentInAnotherDatabaseKeepsNoRow` |
| A function could be replaced during the call if only a partition's own index used it, or a trigger on a partition of a table that a trigger writes | The guard followed a partition's own code only for triggers and checks, and only from the tables with late writes | It follows all three kinds from each table that it reaches | `TestNothingGetsRoundTheGuard` |
