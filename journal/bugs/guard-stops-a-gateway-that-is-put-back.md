# guard-stops-a-gateway-that-is-put-back: a gateway of 0.3.0 refuses bookings once the guard is installed

**Fixed.** Found by a model that tried to break the fixes of promises.

An operator restarts each node and runs the SQL that `tools check` prints, as the changelog says to do before `upgrade finish`. A gateway that is put back then refuses a workflow that inserts an order and books, since the table "has a trigger".

**Cause.** 0.3.0 takes only `sluice_room_...` for Sluice's own triggers, and `KeptTable.Statements` in pgdriver's `guard.go` names the new ones `sluice_keep_...`.

**Fix.** The triggers are named `sluice_room_keep_...`, which 0.3.0 takes for its own. It does not take them for a column's room, since their code names no table of pins.

**Test.** `admitted/guard-stops-a-gateway-that-is-put-back.py`, which now puts back a gateway of the last release.

**Cost.** None.
