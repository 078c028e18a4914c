# absent-get-starves-beside-writers: a booking never gets the lock on a busy table

**Fixed.** Found by a model that tried to break [the locks on what was read](../locking-what-was-read.md), before they were released.

**How it showed.** A booking finds no row for its coupon. Three sessions of another program insert other coupons, in transactions of 0.3 s that overlap. At 0.5.0 ten such bookings ended in 0.7 s. Now none had after 25 s.

**Cause.** An absent row needs its table's `SHARE` lock. A preparation left that lock's queue within 250 ms, so it never reached the front. The tables of a SQL read are locked in the same way.

**Fix.** A table's lock gets turns, by the lane's own rules: up to 0.9 s, a tenth of the time in all, and none behind one long transaction. The ten bookings then took 15 s. Beside transactions of 40 ms they took 2 s, where they had taken 12 s.

**Test.** `TestAPromiseGetsATurnAtABusyTable`.

**Cost.** The table's writers wait during a turn. Such bookings are still far slower than with no lock, and `sluice why` does not name the table between their tries.
