# setting-stays-empty: a custom setting that one workflow made is empty for the next, and not undefined

## How it showed

**Open in part.** A tester of the connectors found it. After one workflow had set `app.user_id`, a default of `coalesce(current_setting('app.user_id', true), 'system')` stored an empty string for later ones,
and a default that cast the setting to an integer had them refused. The value itself never passes on.

## Cause

`RESET ALL` leaves a custom setting defined, as an empty string. Only a new session forgets it, and `pg_settings` does not list such settings.

## Fix

Before it runs the user's code, the driver lists the names that are given to `current_setting` by statements, functions, defaults, checks, policies, views, rules and triggers' conditions. A read within `nullif(..., '')` does not count.
A session in which one of those names has become defined is replaced, in the lane and in the pool. The lane looks after each intent, and commits if it finds one.

Three cases remain, in which `nullif(current_setting('app.user_id', true), '')` is the way round. PostgreSQL cannot list a name that is computed at run time, so the only fix would be a new session for every workflow.
A pooler hands out a server session that others have used. And before version 15, asking for a setting fails if the role may not see it, which would stop every workflow.

## Tests

`TestASettingIsUndefinedAgainForTheNextWorkflow` and `TestASettingThatReadsTheSameWhenEmptyCostsNoSession`, in `internal/gateway/driver/pgdriver`. `TestASettingWhoseNameIsComputedIsUndefinedAgain` is expected to fail.

## Cost

A transaction of the lane that may run the user's code takes one more round trip, and that and each use of the pool read more of the catalog.
While some such name is undefined, those intents are not pipelined. Each workflow that defines one costs a `COMMIT` and a new connection.
A trivial SQL read took 0.5 ms before and after in a small database. With 300 each of tables, views, policies and functions, it went from 2 ms to 6 ms.

## The attempt to break it

On PostgreSQL 15 the next workflow found the setting undefined when a default, a PL/pgSQL function or a standard SQL function read it, also with a name in mixed case, and so did 30 readers that committed together with 30 setters. It still found an empty string when the read was within a nullif of another value, or the name was cast, dollar-quoted, parenthesized or an escape string, which was reported as setting-spelled-otherwise.
