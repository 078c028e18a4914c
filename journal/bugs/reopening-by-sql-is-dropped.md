# reopening-by-sql-is-dropped: a model's open, close, open commits as closed

**Fixed.** Found by a model that tested the connectors from outside.

The tool was a statement with no `resources`, and the third call was answered as a repeat. So was an `add` after a statement had reset its row.

**Cause.** `checkSkipped` compared only declared resources, of which a statement may have none, and never has a record's.

**Fix.** [A statement without resources touches its tables](../unnamed-statements.md), which also has the cost.

**Test.** The script `reopening_by_sql_is_dropped.py`.
