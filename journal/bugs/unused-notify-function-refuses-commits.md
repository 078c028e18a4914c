# unused-notify-function-refuses-commits: an unused function that notifies refuses a commit over two databases

**Fixed.** Found by a model that checked the cluster against its clients' record.

**How it showed.** Only one database notified, and the other was made the coordinator.

**Cause.** Any such function marked all writes in its database, so the two tied.

**Fix.** A write is marked only if its table or statement leads to that code, through triggers, cascades and the names that functions mention. See [what a promise rests on](../kept-promises.md).

**Test.** `TestTheReachOfAStep`.

**Cost.** One catalog query a second for each table, in a database that has such code. If both writes may notify and only one does, the tie remains, and the workflow may be refused with nothing applied.
