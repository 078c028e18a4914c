# A shop that already exists

A trial as a new user ended in "do not adopt yet". [Decimal adds](decimal-adds.md), [drawn ids](drawn-ids.md) and [session functions](session-functions.md) answer three of its findings. This entry has the rest.

## A schema for Sluice's tables

Alembic's autogenerate dropped them, and all commits stopped. The driver names them in about a hundred statements.

| option | what comes of it |
| --- | --- |
| qualify every name | A gateway must then know where the tables are, and learn of a move in the middle of a transaction |
| the new schema first in the search path | A collection's table, or one that a user's statement makes, would land in it |
| **the new schema last in the search path** | Chosen. No statement changes, and `ALTER TABLE ... SET SCHEMA` keeps each table's id, file and rows, on which marks and notes rest |
| gateways move them at `upgrade finish` | Not built. A backup made with `pg_dump -n public` would silently lose them, and the move's lock waits behind any promise in doubt |
| **the user moves them, with `sluice tools sql`** | Chosen, and [later taken out](restoring-one-schema.md#why-the-schema-went), since it hid losses |

- The schema is not called `sluice`. A role of that name has `"$user"` first in its path, so its next table would have been made there, and hidden the real one.
- A gateway of 0.4.0 would miss the tables and make empty ones, which every gateway finds first. A domain with the first table's name makes that fail, in every release. Such a gateway then counts the database as down.
- A mark is stored before a session has its settings, and standbys are asked on connections that never get any. Those borrow the path for one transaction, since a pooler has not been checked yet.
- A gateway that meets an empty database makes its tables in the old place, and a dump then brings a second set. Nothing commits while one set hides another.
- A restore of `public` alone would leave the tables to vouch for lost commits, so [a sequence stays there](restoring-one-schema.md).
- Pins stay beside their tables, since the guard's functions find them there. Alembic needs a filter for the `held` column anyway.

**The attempt to break it,** by a model that had not written it, found [three ways in which the move did harm](bugs/moved-tables-go-missing.md). A move beside a gateway of 0.4.0 was run on real processes. One with a promise open was only read: its prepared transaction makes the move time out.

## An optional argument in a rolling deploy

The trial's deploy stopped until both versions of the function were declared. An old worker may refuse an unknown argument, or ignore it, so the two cannot simply be called equal.

| option | what comes of it |
| --- | --- |
| the new worker offers the old contract until the old workers have gone | No call could give the argument meanwhile, and a busy function is never free of owed calls |
| the SDK makes a second version by itself | Two tools with two names, which a model sees, and which do not commute with each other |
| **the contract leaves out what was added, and a call goes to a worker that has its arguments** | Chosen. Owed calls and undos keep their terms, and the replicas learn nothing new |

A worker that starts still tries the plain replacement first. So an argument that was taken out again goes once nothing offers or owes the function, as it always did.
The log does not know which gateway has a new worker, so during the deploy such a call may be tried in several.

**The attempt to break it** found nothing. A held call whose argument is rolled back before its commit fails its schema, and reaches no old worker: `TestAHeldCallDoesNotOutliveItsAddedArgument`. By reading, an undo is routed by its call's arguments, and a relay awaits the version that its job names. TypeScript workers and a killed leader were not tried.

## On call

The trial wanted each name's oldest due submission and free slots. A name's line is ordered by key and by turn, and not by due time.

| option | what comes of it |
| --- | --- |
| an index by due time | Exact, but every submission pays for it on the applying thread, which is the main job's limit |
| the submission whose turn is next | Free, but a key that is at its `concurrency`, or has just had its turn, hides its backlog |
| every key's first submission, at the scrape | Exact, but a scrape would hold that thread for a search of a tree for each of 100,000 keys |
| **the next in turn, and the first of each of 256 keys, at the scrape** | Chosen. It is exact up to 256 keys, and beyond them it can only be too low |

**The attempt to break it** found that the bound was for each name. With 256 keys waiting in each of 50 names, a scrape held the thread for 54 ms, and with 1,000 names for 620 ms. All names now share 1,024 searches, and those cases take 4 and 2 ms. Each figure is the best of seven on a crowded core.
In a rolling upgrade with 600 submissions waiting, a leader of 0.4.0 gave neither metric, so neither alert can fire until a new replica leads. Nothing else differed. Calls' times were only read.

The other options were not timed. The same list now tells `sluice status` and `why` whether slots or workers are lacking, and a name whose submissions are not yet due is no longer said to lack them.
A call's time in the history is two readings of its gateway's clock, which are taken only in an attempt with details. A call that its SDK answers by itself waits for nothing, and has no time.

[What the adapters cost](adapters-cpu.md) has an entry of its own.

## The example

Four cores of a busy machine carried everything, and the carrier took 175 ms on average.

| the shop | orders a second |
| --- | --- |
| as the trial left it, with functions, undos and a scripted model, on three cores | 1.1, or 9 if the revenue account went unnamed |
| one promise, with a plain bound on the balance, and 40 customers | 3.6, 3.8, 3.9 |
| and `own_rows = true` on the stock | 18.8, 19.1 |
| instead, a stock trigger that reads no setting | 41.8, 48.6, 50.0 |

The second row was a surprise. The audit trigger calls `current_setting`, so its reach is unknown and the take is early. Such a write has its database to itself during the call, and with `own_rows` still its row. Neither `tools check` nor `why` says that this is the cause.
Allowing `current_setting` in a logger would spare the shop that change. It was left, because a workflow's early statement may set what its late write's trigger reads.

## A ticket shop from the manual alone

A model that had read only the README and the users' pages built a wheel, and installed it outside the clone. Its shop had SQLAlchemy models and Alembic migrations in two databases, under a role that was no superuser.
A sale took seats and decimal money, drew a booking's id, inserted its tickets, awarded points through a session function, asked a provider that may refuse, stored the barcode, and mailed the id. Above 200.00 it needed an approver's token. One replica ran it.

Two runs, of 80 and 30 sales, each had a worker killed. The second also had a web job that wrote the same rows, and an autogenerated migration. Seats, money, points, barcodes and mails all agreed afterwards.
After a restore of both databases from older dumps, a replay made all agree again **but the points: [that is open](bugs/restore-loses-session-calls.md).**

| what stopped or misled | what was mended |
| --- | --- |
| No page said how to make one wheel | `pip wheel` is in the guide to installing. It took 3 min 39 s on two cores |
| The insert and the statement that stores the barcode were given the same resource, and the file was refused | The guide said that their first segments must differ, [which lost updates](bugs/advice-on-resources-loses-an-update.md) |
| The guide's migration failed for want of a superuser | It names that, and `migrations_drain`. The error already did |
| `sluice.sqlalchemy` could not be imported beside SQLAlchemy 2.1, which no longer brings `greenlet` | The guide names the extra, which no page did |
| The worker's token of the operations page could offer no function or workflow | It has `--offers` |
| A `get` of a missing row gave `None`, and a debit of a missing wallet was "out of bounds" | The reference says both. The refusal is unchanged: a run is validated only on its yes or no, so "there is no such row" could be untrue at the commit |
| The replay stopped at a drawn id with "make it yourself", and `done` alone would give that id out again | The message names `setval` |
| The guide seemed to say that `--inexact` replays every statement | It says that reversible and irreversible ones are never replayed. Each barcode was stored again by hand |
| Sales went singly, as the next table shows | The guide says why, and to keep a price in another table |

| the price of a busy section is read by | 80 sales, submitted over 4 s, one run each |
| --- | --- |
| a `get` of its row, with a killed worker | 52 s, 110 repairs |
| a SQL read of that column | 50 s, 26 repairs |
| a session function with `resources=[]`, since no workflow changes a price | 9 s, 2 repairs |

A price in another table was not measured. Neither `tools check` nor `sluice hot` says that a read of a whole row is the cause.
