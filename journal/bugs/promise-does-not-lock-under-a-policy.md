# promise-does-not-lock-under-a-policy: a read's row stays unlocked

**Open.** Found at 0693ddee by a model that checked what the code assumes against PostgreSQL's and SQLAlchemy's sources.

**How it showed.** Another program closes a customer during her booking, without waiting, and the order commits. It happens if a policy lets the role see a row but not update it. Nothing warns.

**Cause.** `noteRead` in stepwise.go takes the unlocked value, and `keepReads` never counts its locks. By reading, `hold` in jointreads.go has the same gap.
See, in PostgreSQL's source, doc/src/sgml/ref/create_policy.sgml: `FOR SHARE` obeys UPDATE policies.

**A fix to try.** Where a visible row cannot be locked, lock its table or refuse.

**Test.** The slow story `slow/assumptions/promise_does_not_lock_under_a_policy.py`.
