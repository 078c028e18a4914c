# replay-doubles-adds-after-half-a-restore: a restore puts back Sluice's tables, and fails to replace one of the user's

**Fixed** for collections. A model that tested the operator's tools from outside gave the lead, by reading.

**How it showed.** In a test, a restore with `--clean` left the stock as it was, as a newer foreign key would make it. The replay took a unit again.

**Cause.** Sluice's tables were believed to speak for every table.

**Fix.** A dump makes functions, then tables, then keys, and Sluice makes each table with its key. So their OIDs show whether a dump has made them, and whether a collection's table is older than that restore. The replay stops at such a table, whatever its flags. The first version went only by the function, which outlives dropped tables. It took tables that Sluice had made anew for a dump's, as two older tests showed.

**Test.** `TestAReplayWritesToNoTableThatItsRestoreHasLeft`.

**Cost.** A query for each replayed write. Schemas that were restored in several runs need the step that the message names.

**Left.** SQL that `--inexact` runs again, and a reload of data alone.

**The attempt to break it** found that [a function can make a whole restore look like half a one](replay-refuses-a-table-that-a-function-needs.md).
