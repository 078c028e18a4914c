# own-statement-misses-a-late-add: a statement stores the stock from before its own workflow's take

**Fixed,** before any release had it. Found by reading.

A booking took 3 of 10, and then ran a statement that locked that row and noted what was left. It noted 10, and the workflow committed.

**Cause.** The statement said `own_rows`, so `forms.Choose` left the take late, and made the statement first. But a row to which the workflow adds is one of its own.

**Fix.** An add or a check is early if such code names its table, or if its text does not show its tables. The order of the calls does not count, since a deferred trigger runs last.

**Cost.** A statement that reads a price from the table that also has the stock makes that take early. A `get` of the same row would too.

**Test.** `TestAStatementSeesItsOwnWorkflowsTake`, and a case of `TestChoose`.
