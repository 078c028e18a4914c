# undo-overwrites-a-statement-without-resources: an undo erases another workflow's committed statement

**Fixed.** Found by a model that tested the connectors from outside.

A workflow marked an order as paid, reversibly. Another cancelled it with a bufferable statement that had no `resources`, and committed. The first aborted, and its undo made the order new again.

**Cause.** The seal gave that statement no resources, so it waited for no open call.

**Fix.** [A statement without resources touches its tables](../unnamed-statements.md), which also has the cost.

**Test.** The script `undo_overwrites_a_statement_without_resources.py`.

**The attempt to break it,** by a model that had not written it. Ran inserts without resources beside reversible statements, on both builds. Workflows that shared only an audit table were undone and committed one at a time, and an insert of one order failed the mail of another.
