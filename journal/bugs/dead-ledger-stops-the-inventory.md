# dead-ledger-stops-the-inventory: a dead ledger stopped workflows that did not use it

**Fixed.** Found at 0693ddee by a model that checked a record of clients' requests against the promises.

**How it showed.** An order had used both databases. The ledger died, and the order then asked to commit. Workflows that used only the inventory stopped.

**Cause.** The order's seal entered the dead database's empty lane.

**Fix.** That of [sick-database-stops-too-much](sick-database-stops-too-much.md). [A commit that is in doubt](../sick-databases.md#a-dead-database) still holds up the other database.

**Test.** The slow story `slow/record/dead_ledger_stops_the_inventory.py`.
