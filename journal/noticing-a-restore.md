# Noticing a restore from its first statement

A tester showed [a second sale](bugs/clean-restore-confirms-a-second-sale.md), [a false loss](bugs/sound-restore-parks-every-commit.md) and [a broken restore](bugs/order-breaks-a-restore.md). In each, Sluice acted on a database that was being restored.
The options were weighed by reasoning, and only the chosen ones were built.

## The sign

`pg_restore --clean` drops policies, then foreign keys, triggers, indexes and keys, and only then tables. Within a kind it goes backwards by schema and name.

| option | verdict |
| --- | --- |
| look for a session named `pg_restore` | It misses `psql`, and a restore that has stopped half-way |
| ask for Sluice's real primary keys | They go after all of the user's indexes. Kept for tables that have nothing better |
| a foreign key between Sluice's tables | A user's in a later schema goes first, and each row would pay for its check |
| **a policy** | Chosen. It goes before every key and trigger in any schema, and costs a row nothing. It is restrictive, so it opens nothing if somebody turns row security on |

The tables of 0.5.0, and its dumps, have no policy, and a role may be unable to add one. So a comment on the table says that there should be one. A dump makes the comment with the table, and drops it only with the table.
Where the comment is lost, Sluice falls back on the keys, and adds both again. `DROP POLICY` locks `sluice_progress`, as each proof does, so no commit straddles it.

## An empty database

[An earlier decision](what-a-database-has.md) had gateways make their tables there, so that a wrong `url` had its loss named. That breaks every restore which stops at an error.
The database now waits like one that is down, and the status names the way out: `sluice tools sql`. A table with an index shows that no dump is on its way, as it did for the proof.

## The schema

| option | verdict |
| --- | --- |
| a progress row in each schema | It is the whole answer, but touches each commit, and a replay would have to make one schema's part of a workflow. Not built, so [that case is open](bugs/one-of-two-schemas-is-restored.md) |
| note the OIDs of tables in other schemas | A migration that makes a table anew would park every commit, and it misses a reload of data. See [restoring-one-schema](restoring-one-schema.md) |
| refuse every collection outside the schema of Sluice's tables | A shop with two schemas would have no way to use Sluice |
| **put the tables in a schema that has a collection** | Chosen. It is whole for a shop with one schema, and costs a commit nothing |
