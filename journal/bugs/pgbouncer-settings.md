# pgbouncer-settings: behind a pooler, a reset dropped the session's time zone

## How it showed

A tester of the connectors found it. A stock PgBouncer in session mode refused the driver's connections. Told to ignore the parameters that it did not know, it let them in,
and three equal workflows stored 09:00, 14:00 and 14:00 UTC on a server whose zone was New York's.

## Cause

The driver gave its settings as start-up parameters, and relied on `RESET ALL` to go back to them. A pooler applies the few that it knows with `SET`, which `RESET ALL` undoes, and never applies the rest.
The lane lost its time-outs in the same way, and the name by which a successor ends a frozen relay's session.

## Fix

One statement sets them all when a session is opened, and again after each `RESET ALL`. The driver's only start-up parameters are `application_name` and `client_encoding`, which every pooler takes.
Only the driver changes, so the fix applies at every level.

## Tests

`TestSettingsHoldBehindAPooler`, in `internal/gateway/driver/pgdriver`, with a proxy that treats start-up parameters as a pooler does. The finder's script was run with PgBouncer 1.18.

## Cost

One more statement in each reset, in the same round trip. Code that itself runs `RESET timezone` now gets the server's zone for the rest of its own workflow, as it would in any other program's session.

## The attempt to break it

The finder's script now holds with PgBouncer 1.18. A minute of load went through a stock PgBouncer to a server in New York's time zone, with an outside writer and 36 faults, and all 854 transfers stored the right time. Two things broke. A connection that is cut just after the driver's RESET ALL loses its name behind the pooler, and then blocks the lane (cut-after-reset-stops-lane). And a workflow that takes a role which may not call set_config can no longer commit (reset-under-tenants-role).
