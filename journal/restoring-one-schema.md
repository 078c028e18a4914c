# A restore that leaves out Sluice's schema

**The schema has been taken out again,** and 9b232fea is the last commit that has it. [The last section](#why-the-schema-went) says why.

Once Sluice's tables had [a schema of their own](existing-shop.md), a restore of `public` alone left them to vouch for commits that were gone.
On real processes, with four clients, `pg_dump -n public` and `pg_restore --clean -j3` removed 98 of 1,011 confirmed commits, and nothing was parked.

The cure has to be in the user's schema, be carried by a dump of data alone, and be ignored by Alembic and Prisma. Only the chosen option was built.

| option | what comes of it |
| --- | --- |
| keep `sluice_progress` in `public` | It is a table, so a migration drops it. That is what the schema is for |
| note the OIDs or files of the user's tables | A migration that makes a table anew, a `VACUUM FULL` or a nightly `TRUNCATE` would park every commit. Sluice does not know all the tables that statements write |
| note the OID of the domain that marks the old place | It misses a reload of data |
| have Sluice's tables depend on that domain | `pg_restore` reports that it cannot drop the domain, and goes on |
| a sequence that each commit advances | A dump reads a sequence after its snapshot, so it can have the value of a commit whose rows it lacks |
| **a sequence that each gateway advances every second, with a note of its state** | Chosen: the *sentinel*. Every dump of its schema sets it back, and no migration tool looks at a sequence that no column owns |

## What sets it back, and what only seems to

| event | the sequence, where the note has `v` | verdict |
| --- | --- | --- |
| `public` alone is restored | below `v` | set back |
| the same, from a dump of this very second | `v`, with a `log_cnt` of 0. The driver never notes that state | set back |
| the same with `--clean`, from a standby's dump | up to `v + 32`, under another OID | set back |
| its data is reloaded from a dump that was taken before an earlier restore | far above `v`, with a `log_cnt` of 0 | set back, if it is over 1,000 ahead. The driver keeps within 170 of its note, even while it cannot write that |
| `public` is restored with `--clean` from a newer dump, right after both schemas | above `v`, and younger than the note's row | set back. One dump makes the sequence before it loads the note |
| a crash or a failover | `v + log_cnt`, with a `log_cnt` of 0 | sound. Each advance is by 33, so that it passes what a standby has shown a dump |
| both schemas are restored | `v` or more, with a `log_cnt` of 0. The note has another `xmin` | sound. The floor shows what is lost, and the replay needs no word |
| `pg_upgrade` | `v`, with a `log_cnt` of 0. The note keeps its `xmin`, but the catalog's rows do not | sound |

## What follows

The sentinel cannot say which commits the dump has. So the driver empties its tables, and the database is *blank*, as after [dropped tables](../docs/services.md#if-sluices-tables-are-gone): every commit is parked, and no replay writes without `--first-missing`.
To keep the rows under a flag would have needed that flag in every query that believes them.

The first version took `LOCK TABLE` for that, so that no commit could come after it. By reading, a promise that was prepared during a reload would have held that up for ever, since its end needs a proof.
The driver now looks in `pg_locks` for live sessions, and waits for no promise.

## Numbers

- The run above, three times: all of 333, 380 and 324 commits were parked. `--first-missing` replayed the 71, 111 and 66 that were gone, and none was doubled.
- With both schemas in the dump, a plain replay restored all 123. A `pg_upgrade` from 15 to 15, beside running gateways, parked nothing.
- Each proof has one more query, in the same round trip: 117 µs in `pgbench` on a busy machine, where `SELECT 1` took 73. That is once for a batch, and only in a database whose tables have moved.
- Each gateway updates one row a second there, even while nothing commits.

## What no runtime can see

- **Rows that are put back with neither the sentinel nor Sluice's tables,** as by `pg_restore -t`, or from the data of a dump that is older than the move. The server gets a `TRUNCATE` and a `COPY`, as it does from a nightly import, after which a replay would double writes. The older dump does report that its `COPY` into Sluice's tables has failed, but that leaves no trace.
- **A reload of data that is still running.** A dump sets sequences last, and until then it is such an import. So workflows commit on half-loaded tables, and are parked afterwards although their rows may be there. To empty Sluice's tables with the user's stops them at once, as it did before the move.
- **A reload of data from a standby's dump, if no gateway has advanced the sentinel since that dump ended.** It leaves the sequence exactly as a crash does.

## The attempt to break it

A tester ran each case with the move and without it. Four were worse with it, and are [fixed](bugs/own-schema-hides-a-loss.md#what-a-tester-found).
On real processes, with two gateways and four clients, nothing was parked by three rounds of `ALTER TABLE`, `VACUUM FULL`, a dump and a crash or a restart. Alembic proposed nothing.
A whole `pg_restore -j3 --clean` was then replayed with no word, and all 1,627 commits were there once. So were all 444 after such a restore of `public` and `--first-missing`.

## Left

Three reloads of data are noticed only if the tables have not moved: [reload-without-own-schema](bugs/reload-without-own-schema.md). **So the move is no longer the default.** That overturns the plan, which was to move them for all.
A script that raises every sequence by over 1,000 is taken for a restore, which parks every commit until `--first-missing none`. The other choice was to miss a loss.
A move to another server by logical replication must copy the sentinel's last value, or it parks every commit until `--first-missing none`. Prisma was not tried.

## Why the schema went

The move spared users one hook in their migration tool. Each of three readers then found restores that it made unsafe.

| option | what came of it |
| --- | --- |
| move, with a warning | a restore of `public` hid 98 of 1,011 commits |
| move, with the sentinel | three reloads of data hid a loss, or had a replay double writes |
| move only on request | the default was sound, but a second reader showed that two of those three were within reach, so they were bugs and no conditions |
| mend those two | It needs a view with a trigger in each table's old place, and an operator's word after every restore. The third stays. Not built |
| **leave the tables beside the user's** | Chosen. All three are noticed. The guide's hook for Alembic was needed for the pins anyway, and dropped tables double no write. About 350 lines went |

No release had the move, so no database needs a way back. A tool that cannot be told to ignore tables, as Prisma's default may be, will propose to drop them. That was not tried.
