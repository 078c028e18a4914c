# same-second-hides-an-update-trigger: a popular row's `updated_at` parks a booked workflow

**Fixed.** Found by a model that tried to break the fixes of promises.

Stock has `updated_at timestamptz(0)` and the usual trigger. A workflow takes a unit, reads the row back and books, in the same second as another's take. The booking stands, and the take is parked.

**Cause.** `checkReadBack` in pgdriver's `readback.go` skips a column whose value is as it was written. The trigger had set it, but to the same second.

**Fix.** The promise is refused before its call if an update trigger assigns to a column that is read back, whether or not the rehearsal saw it change.

**Test.** `admitted/same-second-hides-an-update-trigger.py`.

**Cost.** Such a workflow must read the row later, or the collection must leave the column out. The rule looks for an assignment in PL/pgSQL. A trigger that sets the column in another way is still judged by what the rehearsal saw.
