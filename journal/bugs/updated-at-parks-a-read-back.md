# updated-at-parks-a-read-back: the usual `created` and `updated_at` park a booked workflow

**Fixed.** Found by a model that tried to break the fixes of promises.

Orders have `created timestamptz(0) DEFAULT now()`, and a trigger sets `updated_at` before an update. One workflow, alone, inserts an order, reads it back and books. The booking stands, and the order and the mail are parked.

**Cause.** `checkReadBack` in pgdriver's `readback.go` asks only whether the trigger may set the column that was filled in. The UPDATE of `keepReadBack` then makes it set another, and the row is stale.

**Fix.** The promise is refused before its call if a value may have to be put back and an update trigger may set any configured column.

**Test.** `admitted/updated-at-parks-a-read-back.py`.

**Cost.** Such a workflow must read the row later, or the collection must leave the column out.
