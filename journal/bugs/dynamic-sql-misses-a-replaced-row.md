# dynamic-sql-misses-a-replaced-row: an UPDATE that a function runs with EXECUTE changes nothing

**Fixed.** It is what remained of [function-misses-a-replaced-row](function-misses-a-replaced-row.md), and was found by the model that fixed that.

Another program deleted a row and inserted it again, while code whose text does not show its tables updated that row. The workflow committed, and the row was unchanged.
The same went for a deferred trigger, a `SECURITY DEFINER` function, a default that calls a function, and a function that is called as a field.

**Cause.** The proofs need the tables, and took them from the code's text. What the text did not show, or the role could not lock, was left out.

**Fix.** [The server reports](../observed-tables.md#a-replaced-row) the tables that such a write has searched, and it is made again with the same proofs on those.

**Test.** `TestCodeThatCannotBeReadMissesNoRowThatIsDeletedAndInsertedAgain`, `TestADynamicInsertLocksNoTable` and `TestAWriteThatNothingCanProveNamesTheGrantThatItNeeds`.
