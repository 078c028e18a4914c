# new-role-cannot-end-a-promise: a new login cannot end a promise

**Open.** Found at 0693ddee by a model that checked what the code assumes against PostgreSQL's and SQLAlchemy's sources.

**How it showed.** All gateways restart under a member of the old role. The booked order stays prepared, and the next one waits. Nothing is parked, `sluice why` blames the carrier, and `sluice release` fails.

**Cause.** `end` in early/early.go ignores the owner.
See, in PostgreSQL's source, `LockGXact` in twophase.c accepts only the owner or a superuser.

**A fix to try.** `SET ROLE` to the owner wherever a prepared transaction is ended, or park with that reason.

**Test.** The slow story `slow/assumptions/new_role_cannot_end_a_promise.py`.
