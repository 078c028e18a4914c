# fenced-run-skips-a-review: with chains, a repair committed what any other run is refused

**Fixed** before any release. Found by a tester who read the code, and shown on a real cluster.

| the fenced run | what committed |
| --- | --- |
| put a row, and left out a column that the commit ahead had just written | the column was reset |
| followed a snapshot and a run that had declined, and overwrote the snapshot's table | another program's change to that table was lost |
| gave an irreversible SQL statement a parameter that did not fit its type | the workflow, with a statement that could only fail |

**Cause.** A fenced run may fetch nothing, so its review leaves out `Vet` and the snapshots' reads, and trusts the lane or the original's review in their place. No lane checks an omitted column or an irreversible statement. A decline's review guards no overwrite.

**Fix.** A run that omits a column of an existing row, or follows a snapshot, takes no part in a chain. An irreversible statement must keep its arguments. Such a workflow waits for committed values, as it does without chains.

**Test.** The three stories that start with "kept" in `TestAGatewayKeepsTheFenceByItself`.
