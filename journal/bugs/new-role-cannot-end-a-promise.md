# new-role-cannot-end-a-promise: a new login cannot end a promise

**Fixed.** Found at 0693ddee by a model that checked what the code assumes against PostgreSQL's and SQLAlchemy's sources.

**How it showed.** All gateways restart under a member of the old role. The booked order stays prepared, and the next one waits. Nothing is parked, `sluice why` blames the carrier, and `sluice release` fails.

**Cause.** `end` in early/early.go ignores the owner.
See, in PostgreSQL's source, `LockGXact` in twophase.c accepts only the owner or a superuser.

**Fix.** Rule D of [the rules for ending promises](../ending-promises.md). A session that is refused takes the owner's role, ends the transaction, and resets its role. So do joint commits and their lock holders. If the role is no member, the check of the file names the GRANT, and so does the waiting workflow.

**Test.** `TestEndingAPromiseNeedsOnlyItsName`. The slow story `slow/assumptions/new_role_cannot_end_a_promise.py`.

**Cost.** None.
