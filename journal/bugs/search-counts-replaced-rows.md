# search-counts-replaced-rows: a search of records in PostgreSQL counts the rows that its run has replaced or deleted towards `max_answer`

**Open.** Found by a model that worked on other fixes.

Two documents have 3,000 bytes each, and `max_answer` is 4,096. A run deletes one, and its search fails though the answer would fit.

**Cause.** `listInDatabase` loads every committed value before the run's writes are laid over them. Only `listEmbedded` leaves the replaced values out.

No fix was built. The scan would have to take the replaced keys, both when it is made and when the commit repeats it.

**Test.** `TestARowThatARunHasDeletedDoesNotCountTowardsItsSearch` is expected to fail.
