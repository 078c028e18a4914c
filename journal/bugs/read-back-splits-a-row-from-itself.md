# read-back-splits-a-row-from-itself: an order of 2 at 100 commits with a total of 240

**Fixed.** Found by a model that tested the databases from outside.

A `BEFORE INSERT` trigger fills in an order's price and its total, and only the price is among `columns`. A workflow inserted the order, read it back and booked, while another program raised the list price to 120.
The row has the old price and the new total. Nothing is parked. By reading, a `CHECK (total = cents * qty)` would park the booked workflow instead.

**Promise.** The final state equals some serial order, and "the row is stored as it was read" ([services](../../docs/services.md#a-database-and-a-call-that-may-refuse)).

**Cause.** `keepReadBack` in pgdriver's `readback.go` puts back only the configured columns. `checkReadBack` [looks for copies in other tables](read-back-splits-a-row-from-its-trigger.md), but not in the row's own other columns. In 0.3.0 the order was never stored.

**Fix.** One rule mends this and [generated-date-parks-a-read-back](generated-date-parks-a-read-back.md). The second pass can put back only configured columns. So a value is not promised if a trigger, a check, a foreign key or a generated column ties it to a column outside those which may vary (`tiedColumn`).
To refuse every read-back of a varying value would be simpler, but an order with `DEFAULT now()` is an ordinary shop.

**Test.** `TestAReadBackIsNotPromisedApartFromItsRow`, and `record/read_back_splits_a_row_from_itself.py`.

**Cost.** Such a workflow is refused before its call, also if one trigger sets the two columns independently.

**The attempt to break it,** by a model that had not written it. With the price and the total in two triggers, the order still commits with 100 and 240 (two-triggers-split-a-read-back).
