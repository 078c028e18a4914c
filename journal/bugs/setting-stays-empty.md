# setting-stays-empty: a custom setting that one workflow made is empty for the next, and not undefined

This bug is open.

## How it showed

A tester of the connectors found it. After one workflow had set `app.user_id`, a default of `coalesce(current_setting('app.user_id', true), 'system')` stored an empty string for later ones,
and a default that cast the setting to an integer had them refused. The value itself never passes on.

## Cause

`RESET ALL` leaves a custom setting defined, as an empty string. Only a new session forgets it, and `pg_settings` does not list such settings, so the driver cannot ask whether a session has one.

## What is left to try

No fix has been tried yet. The driver could collect the names that statements and the database's code give to `current_setting`, other than within `nullif(..., '')`, and look after each intent whether one has become defined.
It would then commit and replace the session, in the lane and in the pool. That costs a connection and a `COMMIT` for each workflow that sets such a name, as most do under row security, and misses a name that is built at run time.

Until then, `nullif(current_setting('app.user_id', true), '')` gives the same answer in every session.

## Tests

`TestASettingIsUndefinedAgainForTheNextWorkflow`, in `internal/gateway/driver/pgdriver`, is expected to fail.
