# old-primary-still-answers: a gateway sends statements to an old primary until its next heartbeat

**Fixed.** A model that read the documents found it. The protocol admitted it. Such a statement, or its refusal, rests on rows that the present primary does not have.

**Cause.** Only heartbeats told a gateway of a promotion that it could not see.

**Fix.** The query for the floor also returns the count of promotions. So no statement, and no read that stays unvalidated, goes to a server whose successor the log knew when it was sent. Other reads still may, and the lane validates those on the present primary before a commit or a decline. See [proving a history](../proving-a-history.md).

**Test.** `TestAnOldPrimaryTakesNoStatementOnceTheLogKnowsItsSuccessor`.

**Cost.** Nothing beyond that query.
