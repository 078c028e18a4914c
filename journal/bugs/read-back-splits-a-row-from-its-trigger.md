# read-back-splits-a-row-from-its-trigger: an order of 100 commits with an invoice of 120

**Fixed.** Found by a model that tried to break the fixes of promises.

One trigger fills in an order's list price, and another copies it to an invoice. A workflow inserts the order, reads it back and books, while another program raises the price. The order and the mail say 100, and the invoice 120. Nothing is parked.

**Cause.** `keepReadBack` in pgdriver's `readback.go` lets the insert run with the new value, and then updates the row alone. Whatever the insert's triggers wrote keeps the new value.

**Fix.** A promise may read back a value that could change only if the second pass can put it back unseen: the table has no rule, no active policy, and no trigger on inserts or updates that runs after them or may write. On any other table the promise is refused, and the second pass makes no such `UPDATE`. A constant default needs none.

**Test.** `admitted/read-back-splits-a-row-from-its-trigger.py`, and `TestAPromiseIsMadeOnlyIfItCanBeApplied`.

**Cost.** A workflow that reads back `DEFAULT now()` from an audited table is refused before its call. If a trigger leaves a column alone in the rehearsal and sets it after the call, the workflow is parked, as in 0.3.0.

**The attempt to break it,** by a model that had not written it. Broken by a trigger that copies the price to an unconfigured column of the same row: read-back-splits-a-row-from-itself.
