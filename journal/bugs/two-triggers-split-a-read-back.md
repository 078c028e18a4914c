# two-triggers-split-a-read-back: with two triggers, an order of 2 at 100 still commits with a total of 240

**Open.** Found by a model that tested the fixes of bookings from outside.

One `BEFORE INSERT` trigger fills in the price from the list, and another the total, which is outside `columns`. A workflow put the order, read it back and booked, while the list price rose to 120. The row has the old price and the new total.

**Promise.** The final state equals some serial order.

**Cause,** by reading. `tiedColumn` in pgdriver's `readback.go` sees a tie only if one trigger names both columns, and not if they have a common source. This remains of [read-back-splits-a-row-from-itself](read-back-splits-a-row-from-itself.md). 0.3.0 parks the order.

**Proposed rule.** Judge all of a table's `BEFORE` triggers as one.

**Test.** The script `admitted/two-triggers-split-a-read-back.py`.
