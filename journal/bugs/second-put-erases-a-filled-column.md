# second-put-erases-a-filled-column: a workflow's second put erases the price that a trigger has filled in

**Fixed.** Found by a model that tested the databases from outside.

A workflow put a new order with no price, which an insert trigger filled in. It put the order again with another quantity. That committed, and the price was null. In a workflow of its own, the second put fails.

**Promise.** In an existing row, a put "may omit only those that hold a constant default" ([configuration](../../docs/configuration.md#postgresql)).

**Cause.** [`checkOmitted`](put-resets-omitted-columns.md) is shown the row as the first put has written it, and not as it is stored. `step` in `gateway/run/decider.go` does not have the lane verify that guess if the call `followsAPut`. 0.3.0 resets every omitted column.

**Fix.** Where a run puts a row twice, no update assigns a column that its put omits, in a fold or step by step. The first idea was to verify the row before each such put. That would refuse two puts of a row with a default of `now()`.

**Test.** `TestASecondPutLeavesAColumnThatATriggerHasFilled`, and the script of this name.

**Cost.** None.

**The attempt to break it,** by a model that had not written it. Sixteen sequences of puts, gets, deletes and a statement, on a table with a trigger and one with a default, erased no filled column and revived no deleted value.
