# search-counts-replaced-rows: a search of records in PostgreSQL counts the rows that its run has replaced or deleted towards `max_answer`

**Fixed,** at level 5. Found by a model that worked on other fixes.

Two documents had 3,000 bytes each, and `max_answer` was 4,096. A run deleted one, and its search failed though the answer would have fitted.

**Cause.** `listInDatabase` loaded every committed value before the run's writes were laid over them.

**Fix.** A listing that is too large is made again without the values that the run has replaced, and the commit repeats that one. It is a tool of its own, so stored intents keep their meaning.

**Test.** `TestARowThatARunHasDeletedDoesNotCountTowardsItsSearch`.

**Cost.** A second scan, only where the search used to fail.
