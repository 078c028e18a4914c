# snapshot-tool-misses-its-workflows-insert: a snapshot tool answers without its workflow's insert

**Fixed.** Found by a model that tested the connectors from outside.

A workflow added a shipment with a statement that had no `resources`. A tool with `isolation = "snapshot"` then listed none, where it should have failed, and the workflow shipped again.

**Cause.** `checkSnapshots` compared only declared resources.

**Fix.** [A statement without resources touches its tables](../unnamed-statements.md), which also has the cost.

**Test.** `TestAStatementWithoutResourcesComesBeforeOnlyTheCallsOnItsTables`. The script `snapshot_tool_misses_its_workflows_insert.py`.

**The attempt to break it,** by a model that had not written it. A snapshot tool on another table, after an insert without resources, still worked. Nothing else was tried.
