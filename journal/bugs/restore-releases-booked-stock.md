# restore-releases-booked-stock: a restore releases stock whose booking stands

**Fixed.** Found by a model that read the documents.

**How it showed.** A restored cluster parked a promise whose call was out, released its pallet, and booked that pallet again.

**Cause.** A new lane's relay released every promise that was older than the lane.

**Fix.** The log remembers what each restore has cut off, and relays release none of that until its parked effect is resolved. The same mistake held for promises made after the backup, of which the log knows nothing. A relay now counts those in each database, and the log parks one effect for them. See [what a promise rests on](../kept-promises.md).

**Test.** `TestARestoreKeepsReservationsUntilTheyAreResolved`, which replaces a test that asserted the release.

**Cost.** The rows stay reserved until an operator acts. The bound is one number, so a resolved promise is released only once all older ones are resolved too. It takes force at level 5.

**The attempt to break it,** by a model that had not written it. Held units stayed reserved for a promise from after the backup, over two restores, and with a restored dump. Broken by restore-frees-a-promised-row, restored-promise-cannot-be-settled and old-backup-releases-booked-stock.
