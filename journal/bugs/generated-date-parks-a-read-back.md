# generated-date-parks-a-read-back: a due date that is generated from `now()` parks a booked workflow

**Fixed.** Found by a model that tested the databases from outside.

Invoices have `created timestamp(0) DEFAULT now()`, which is left out of `columns` as the manual advises, and a `due` that is generated from it. One workflow, alone, inserted an invoice, read it back and booked.
The booking stands, and the invoice and the mail are parked. `tools check` is content.

**Promise.** Each workflow is all or nothing, and a row that was read back is stored as it was read, or its promise is refused ([services](../../docs/services.md#a-database-and-a-call-that-may-refuse)).

**Cause.** `checkReadBack` in pgdriver's `readback.go` passes every generated column. That is sound only if its sources are among `columns`, where the second pass puts them back. 0.3.0 has it too.

**Fix.** One rule mends this and [read-back-splits-a-row-from-itself](read-back-splits-a-row-from-itself.md). The second pass can put back only configured columns. So a value is not promised if a trigger, a check, a foreign key or a generated column ties it to a column outside those which may vary (`tiedColumn`).
To refuse every read-back of a varying value would be simpler, but an order with `DEFAULT now()` is an ordinary shop.

**Test.** `TestAReadBackIsNotPromisedApartFromItsRow`, and `record/generated_date_parks_a_read_back.py`.

**Cost.** Such a workflow is refused before its call, also if one trigger sets the two columns independently.

**The attempt to break it,** by a model that had not written it. Read back a column generated from a configured now(), an unconfigured serial and an unconfigured domain default. Each was refused before the call, but by the check of varying read-backs, so the new rule itself was not reached.
