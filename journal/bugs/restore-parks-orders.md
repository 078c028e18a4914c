# restore-parks-orders: orders that arrived during a restore were parked

**Fixed.** Found at 0693ddee by a model that checked a record of clients' requests against the promises.

**How it showed.** Orders that arrived while a sound dump was loading were parked within about 10 s. The manual says that they wait.

**Cause.** A missing key or table was a refusal.

**Fix.** That of [sick-database-stops-too-much](sick-database-stops-too-much.md).

**Test.** The slow story `slow/record/restore_parks_orders.py`.
