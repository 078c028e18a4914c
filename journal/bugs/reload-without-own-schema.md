# reload-without-own-schema: a reload of data can go unnoticed once Sluice's tables have moved

**Closed: [the move has been taken out](../restoring-one-schema.md#why-the-schema-went),** and only `TestAReloadOfDataIsNoticed` is left of the tests below. Found by a model that compared each kind of restore with and without [the move](../restoring-one-schema.md).

A script empties every table of `public`, and loads a dump of its data. Before the move that includes Sluice's tables, so all three of these are noticed.

| the reload | what comes of it |
| --- | --- |
| is still running | Workflows commit on half-loaded tables. At its end they are parked with the lost ones, and `--first-missing` repeats them unless they were first resolved as `done`. On real processes, three commits took four units |
| is of a dump from before the move | That has no sentinel. `psql` reports that Sluice's tables are missing, and goes on unless it has `ON_ERROR_STOP`. The lost commits are not parked |
| is of a newer dump, right after a restore of both schemas that no gateway has yet seen | Sluice's tables are older than the rows, so a plain replay repeats the commits between the two dumps |

**Cause.** Only a table in `public` is emptied and filled with the others, and a migration tool drops any table that it does not know. A sequence is set last, and only by a dump that has it.

**Fix.** `sluice tools sql` moved the tables for everyone who needed its SQL. It now leaves them in place, where all three reloads are noticed. The guide hides them from Alembic with the hook that the pins need anyway, and [dropped tables](../../docs/services.md#if-sluices-tables-are-gone) double no write.

**What stays a condition.** The move needs `--own-schema`, and after it these reloads go as above. In the first two the server gets a `TRUNCATE` and a `COPY` of the user's tables, as from a nightly import. The third leaves the sentinel ahead of its note, as every whole restore may, since a dump reads a sequence after its snapshot.

**Test.** `TestAReloadOfDataIsNoticed` plays all three after the default's SQL. `TestAReloadOfDataIsNoticedAfterOurTablesHaveMoved` plays the last two after the move, and is expected to fail.

## A second reader's verdict

The default is sound: all three are noticed. Its SQL also worked for a role that may not create tables, in a schema named `My "Shop" 100%s`.
**With `--own-schema`, only the first case is out of any runtime's reach.** The other two still fail their test.

| the reload | out of reach? |
| --- | --- |
| is still running | Yes. Until its end the server gets just what an import from another database's dump sends. `sluice replay --help` says what to do with the commits made meanwhile |
| is of a dump from before the move | No. That dump also has a `COPY` into `public.sluice_verdicts`, which no import has. A view of that name could note it: on PostgreSQL 15, a view's statement trigger fired even for a `COPY` of no rows. That was not tried with Sluice or a migration tool |
| is of a newer dump, right after a whole restore | No. The two histories do look alike, but Sluice can see that they may, since a restored note has a sentinel ahead of it. It guesses that they are of one dump. It could ask for `--first-missing` instead, at the price of asking after most whole restores |

Two faults of `sluice tools sql` lose nothing:

- If `sluice_state` had been dropped, the default's SQL failed with `type "sluice_calls" already exists`. It now makes that schema again: `TestTablesThatHadMovedAreMadeAgainInTheirOwnSchema`.
- For a role that may not create tables, it prints the right SQL, but exits with 1 and advises running what it prints.
