# read-back-needs-an-unrehearsed-update: a role that may not update `created` parks a booked workflow

**Fixed.** Found by a model that tried to break the fixes of promises.

Orders have `created timestamptz(0) DEFAULT now()`, and Sluice's role may update every other column. A workflow inserts an order, reads it back and books. The booking stands, and the rest is parked with 42501.
By reading, the same goes for a policy or an `AFTER UPDATE` trigger that keeps a table append-only.

**Cause.** `keepReadBack` in pgdriver's `readback.go` makes an UPDATE in the second pass that the promise never rehearsed.

**Fix.** The promise is refused before its call if the role may not update the column, or if a policy, a rule or an `AFTER` trigger could refuse that `UPDATE`.

**Test.** `admitted/read-back-needs-an-unrehearsed-update.py`.

**Cost.** Such a workflow must read the row later, or the collection must leave the column out.
