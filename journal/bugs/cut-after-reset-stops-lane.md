# cut-after-reset-stops-lane: behind a pooler, a connection that was cut during a reset stopped the lane

## How it showed

A tester of the PostgreSQL driver's fixes found it. A proxy in front of PgBouncer let the lane's connection fall silent just after a `RESET ALL`. No workflow committed on that database for the next 60 s.

## Cause

A relay finds the session that holds the lane's row by its `application_name`. Behind a pooler `RESET ALL` clears that name, and only [the next statement](pgbouncer-settings.md) puts it back.

## Fix

A relay also ends a session of its own role that has no name, and whose transaction has locked the lane's row. Only the driver changes, so the fix applies at every level.

## Tests

`TestAPredecessorThatHasLostItsNameIsEnded`, in `internal/gateway/driver/pgdriver`.

## Cost

Another program that locks a row of `sluice_progress`, under Sluice's role and with no name, loses its session.

## The attempt to break it

A second tester ran the finder's script again on real processes, and it held. Behind PgBouncer the lane went on after about 3 s. Another session of the same role, with no name and an open write, was left alone in each of the four databases.
