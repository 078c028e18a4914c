# price-change-parks-a-booked-workflow: a change of price during the call parks a booked workflow

**Fixed.** Found by a model that checked the cluster against its clients' record.

**How it showed.** A trigger filled in an order's price, and the workflow read it back. Another workflow changed the list price during the call, and the order was parked.

**Cause.** As in [timestamp-default-parks-a-booked-workflow](timestamp-default-parks-a-booked-workflow.md).

**Fix.** A read after a write of unknown reach counts as a read of the whole database, so the other workflow waits. Against other programs, the second pass stores what was read. If a `BEFORE UPDATE` trigger could overrule that, the promise is refused. See [what a promise rests on](../kept-promises.md).

**Test.** `TestAPromiseIsMadeOnlyIfItCanBeApplied`.

**Cost.** Such a promise holds up every write in its database. A workflow that reads back what an update trigger sets is refused before its call.

**The attempt to break it,** by a model that had not written it. Had another program change the price, with a trigger that copies it to an invoice. The order and its invoice commit with different prices: read-back-splits-a-row-from-its-trigger.
