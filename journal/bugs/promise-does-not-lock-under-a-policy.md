# promise-does-not-lock-under-a-policy: a read's row stays unlocked

**Fixed.** Found at 0693ddee by a model that checked what the code assumes against PostgreSQL's and SQLAlchemy's sources.

**How it showed.** Another program closes a customer during her booking, without waiting, and the order commits. It happens if a policy lets the role see a row but not update it. Nothing warns.

**Cause.** `noteRead` in stepwise.go takes the unlocked value, and `keepReads` never counts its locks. By reading, `hold` in jointreads.go has the same gap.
See, in PostgreSQL's source, doc/src/sgml/ref/create_policy.sgml: `FOR SHARE` obeys UPDATE policies.

**Fix.** On a table with row security the promise counts the rows that `FOR SHARE` returns, and locks the table if one is missing. The lock holder of a joint commit, which had the same gap, does so too. See [locking what was read](../locking-what-was-read.md).

**Test.** `TestARowThatCannotBeLockedHasItsTableLocked` and `TestAJointCommitKeepsItsReadsLocked`, and the slow story `slow/assumptions/promise_does_not_lock_under_a_policy.py`.

**Cost.** A read of a table with row security is made once more. If the row is barred, the promise has no late writes.
