# A default or a warning may not excuse a wrong result

[An earlier round](bugs/silent-defaults.md) made writes say how they are refused, deduplicated and isolated. A reading of the manual then found defaults that still guessed, and warnings that only `sluice tools check` printed. A cluster took such a file without a word.

The worst needed no fault. A read had no `resources`, two workflows read a stock of 10 and sold 3 and 4, and 6 or 7 were left. `read_without_resources_loses_an_update.py` shows it on 0.4.0.

The rule is now: **if all of a file's statements are true and a result can still be wrong, the file is refused.** The refusals are in `CheckStated`, so a stored file goes on loading.

## Each silence and warning

| it was | what could happen | now |
| --- | --- | --- |
| a read with no `resources`: a warning, and nothing for a function | a lost update | refused |
| a SQL read or a bufferable statement with no `resources`: nothing | the first plan spared both, since the lane orders them. But a read then committed on another workflow's open reversible statement, and nothing ordered either with an irreversible one | refused if the database has such a statement. A bufferable one [goes by tables](unnamed-statements.md) beside reversible ones |
| `key_lifetime` of 24 hours | a service that forgets sooner acts twice on a late resend | required with a key, a lookup or `decide`, and of a keyed function. PostgreSQL's keys are Sluice's own |
| `absent` with only a status: a warning | an ingress's 404 reads as "no record" | refused, unless the status is a 2xx |
| neither a hold nor its purchase has resources: a warning | B commits "sold out" on A's hold, and A aborts | the hold must say its own |
| a schema with no properties: a warning | a model's bad argument is refused after the commit | refused for a tool that runs after the commit. The warning was false of the others, and is gone |
| a write with `resources = []`: a warning | nothing that the statement does not say | gone |
| `done = "2xx"`, `dedupe = "none"` on a reversible tool, `commutes_with`, a credit under `may_refuse`, a fee that an undo keeps | the file says so itself, or must say who takes the undo | still warnings |
| an expired hold's undo, a shared `order`, `commutes_with` without effect | something waits or is parked, and no result is wrong | still warnings |
| a read of a balance | another program pays the money out, which [no runtime can prevent](../docs/conditions.md#money) | still a warning |

## Options for a read

| option | verdict |
| --- | --- |
| take a silent read to read its whole service | weighed only: it is safe, but each such read would wait for every write there, and nobody would know why. A function has no service to go by |
| refuse it only if its service has a write, as the warning did | weighed only: a read of one service may show the writes of another |
| **refuse it always** | chosen. It costs one line |

## Functions that a cluster has already

Only new functions used to be checked, so that old workers ran on. A stored read would then have lost updates for good. From level 6 all that a worker declares is checked. Neither statement changes a contract, so no version need be raised.

## Two services with one database

A loss is kept by service. If a collection moved to the other service, a restore barred only the first. The URLs are read by the driver's own parser, and compared by host, port and database. Two roles count as one, since they may share Sluice's tables.
Two HTTP services may have one URL, as for two rates. Sluice keeps no history of them.
A second name or a pooler in front of one server cannot be seen in the file. [The servers are asked](bugs/second-address-reads-past-a-loss.md), and [a call](bugs/two-services-one-database.md) notices it too.

## Credentials

pgx's default, like libpq's, is `sslmode=prefer`, which verifies nothing. Beyond loopback a password now needs `verify-full`, and HTTP's credentials need `https`. A password from `PGPASSWORD` or a password file counts. SMTP verified its server already.

The first plan could not upgrade: level 5 does not know `trust_network`, so a cluster behind a mesh could have applied no file at all. `CheckStatedAt` leaves this one rule out at level 5.

## Cost

Nothing at run time. About 250 files of tests and examples needed a line. `absent` and a hold's empty `resources` are left out of the terms that must stay while effects are owed, so a busy cluster takes the new file.

## Tests

`TestEachStatementIsAskedFor`, `TestAFunctionSaysWhatItReadsAndHowLongItKeepsKeys`, `TestTheNewStatementsCanBeMadeWhileEffectsAreOwed`, `TestTwoServicesCannotHaveOneDatabase` and `TestCredentialsLeaveTheMachineOnlyForAVerifiedServer`, in `internal/catalog`.

## The attempt to break it

A reader who had not written these rules found one fault, in what a placeholder may quote: [two workers could disagree about a function's result](bugs/result-changes-in-a-rolling-deploy.md).
The refusals of this page and [of statements on a collection's table](one-path-to-a-table.md) were only read, and nothing was found. The tests of a read's resources, `key_lifetime`, two services, credentials, quotes and a collection's table each fail with their rule taken out.
Python sends a result with aliases under the names that its schema promises.
A credential in a tool's own `request.headers` was at first not counted. Now the headers and query of every request are, by their names: see `TestARequestsOwnCredentialsNeedAVerifiedServerToo`.
The name alone would refuse every `Idempotency-Key`, `key` and `page_token`, so those pass if a call fills them in. A path has no names, and in a body `token` and `key` are mostly data, so neither is judged.
