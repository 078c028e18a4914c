# holds-trigger-starves-behind-readers: a booked check is not applied while others read a row that its trigger touches

**Fixed.** Found by a model that tested the fixes of bookings from outside.

A trigger on the stock sets its product's `updated_at`. A workflow checked a minimum and booked. Other bookings, which only `get` the product, began during its call.
Its order and its mail still waited after 40 s and 131 bookings. Nothing was parked.

**Promise.** No workflow starves, and a workflow makes its writes after its deciding call's yes.

**Cause,** by reading. The fix of [booked-check-starves-behind-readers](booked-check-starves-behind-readers.md), `changesRowSQL` in pgdriver's `guard.go`, passes only the row whose `held` changes. What a trigger then writes elsewhere is refused, and a busy second pass keeps no new promise waiting. 0.3.0 applies it.

**Fix.** The second pass enters [the guard's wait queue](../kept-promises.md#work-that-is-owed), and new readers of the product stay behind it.
To pass everything that a hold's trigger writes would let it change a column that a promise has read.

**Test.** `TestNewPromisesStayBehindWorkThatIsOwed`, and `admitted/holds-trigger-starves-behind-readers.py`.

**Cost.** Bookings that read the product pause for about one call.

**The attempt to break it,** by a model that had not written it. Ran 12 bookings at once that each check the stock and also get the product that its trigger touches. Accepted bookings got no order in 40 s: [two-booked-checks-wait-for-each-other](two-booked-checks-wait-for-each-other.md).
