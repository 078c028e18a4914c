# statement-overtakes-its-workflows-insert: a reversible statement runs before its workflow's insert

**Fixed.** Found by a model that tested the connectors from outside.

A workflow inserted an order with a statement that had no `resources`, and marked it paid with a reversible one. That ran first and found no row, and the order committed as unpaid.

**Cause.** `overtakes` compared only declared resources.

**Fix.** [A statement without resources touches its tables](../unnamed-statements.md), which also has the cost.

**Test.** `TestAStatementWithoutResourcesComesBeforeOnlyTheCallsOnItsTables`. The script `statement_overtakes_its_workflows_insert.py`.

**The attempt to break it,** by a model that had not written it. An audit line followed by a reversible statement whose trigger also only inserts there now failed, with no rival.
