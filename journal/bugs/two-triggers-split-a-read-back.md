# two-triggers-split-a-read-back: with two triggers, an order of 2 at 100 still commits with a total of 240

**Fixed.** Found by a model that tested the fixes of bookings from outside.

One `BEFORE INSERT` trigger fills in the price from the list, and another the total, which is outside `columns`. A workflow put the order, read it back and booked, while the list price rose to 120. The row has the old price and the new total.

**Promise.** The final state equals some serial order.

**Cause,** by reading. `tiedColumn` in pgdriver's `readback.go` sees a tie only if one trigger names both columns, and not if they have a common source. This remains of [read-back-splits-a-row-from-itself](read-back-splits-a-row-from-itself.md). 0.3.0 parks the order.

**Fix.** `tiedColumn` now takes each varying column outside `columns` for tied, unless it is proved independent: one of the two is a fresh serial or UUID, or the hidden one is a bare time stamp.
To judge all triggers as one, as the tester proposed, would have missed two defaults that call one function.
A value that a trigger looks up counts even if the workflow has put the same, and the second pass never puts back a tied column.

**Test.** `TestAReadBackIsNotPromisedApartFromItsRow`, and `admitted/two-triggers-split-a-read-back.py`.

**Cost.** Such a workflow is refused before its call, also if the two sources are in fact different. A hidden `DEFAULT now()` has the time of the second pass, which is later than one that was read back.
If a trigger's function leaves a tied value as it was put, and changes it after the call, the workflow is parked, as in 0.3.0.
