# setting-stays-empty: a custom setting that one workflow made is empty for the next, and not undefined

## How it showed

A tester of the connectors found it. After one workflow had set `app.user_id`, a default of `coalesce(current_setting('app.user_id', true), 'system')` stored an empty string for later ones,
and a default that cast the setting to an integer had them refused. The value itself never passes on.

## Cause

`RESET ALL` leaves a custom setting defined, as an empty string. Only a new session forgets it, and `pg_settings` does not list such settings.

## Fix

Before it runs the user's code, the driver lists the names that are given to `current_setting` by statements, functions, defaults, checks, policies, views, rules and triggers' conditions. A read within `nullif(..., '')` does not count.
A session in which one of those names has become defined is replaced, in the lane and in the pool. The lane looks after each intent, and commits if it finds one.

That left three cases, which were fixed later.

- **A name that is computed** cannot be listed. The driver now notices that some read has such a name. If any code may also set a custom setting, a session runs the user's code for only one workflow, or one use of the pool.
- **Before version 15,** asking for a setting fails if the role may not see it. There every name is treated as a computed one.
- **A pooler** hands out the server process that a replaced session has just left. The driver now marks each process with a setting of its own, `sluice.used`, which no reset removes.
  In a marked process no defined setting is taken for a default. If the process is not fit for use, the driver ends it, so that the pooler must open another.

A session used to be replaced at most twice for one request, and the third was used as it was. For a setting there is now no such limit.

All of this goes by the text of the user's code, so a read or a `SET` inside compiled code is not seen. Nor is a setting that another program has left in a pooler's process, which any client of that pooler would find.

## Tests

`TestASettingIsUndefinedAgainForTheNextWorkflow` and `TestASettingThatReadsTheSameWhenEmptyCostsNoSession`, in `internal/gateway/driver/pgdriver`. `TestASettingWhoseNameIsComputedIsUndefinedAgain` and `TestASettingIsUndefinedAgainBehindAPooler` have the later cases.
The pooler there is a stand-in, which can also claim to be an older server. The values were also right on real servers of versions 13 and 14.

## Cost

A transaction of the lane that may run the user's code takes one more round trip, and that and each use of the pool read more of the catalog.
While some such name is undefined, those intents are not pipelined. Each workflow that defines one costs a `COMMIT` and a new connection.
A trivial SQL read took 0.5 ms before and after in a small database. With 300 each of tables, views, policies and functions, it went from 2 ms to 6 ms.
Where settings cannot be watched, each workflow that may run the user's code costs a `COMMIT` and a new connection, whether or not it sets anything. The server logs each process that the driver ends.

## The attempt to break it

On PostgreSQL 15 the next workflow found the setting undefined when a default, a PL/pgSQL function or a standard SQL function read it, also with a name in mixed case, and so did 30 readers that committed together with 30 setters. It still found an empty string when the read was within a nullif of another value, or the name was cast, dollar-quoted, parenthesized or an escape string, which was reported as setting-spelled-otherwise.

Behind a real PgBouncer 1.18, with the name given literally and computed, no workflow saw another's setting in about 1,600 inserted rows. But a workflow that the lane tries a second time, as after a statement of 0.3 s, finds the setting that its own first try left empty, and stores an empty string or is refused for good (second-try-finds-own-setting).
