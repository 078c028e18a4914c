# joint-commit-half-applied-after-failover: a workflow stays in doubt, with rows in only one database

**Fixed.** A model that read the journal found it. A coordinator lost its decision, and the relay died before it reported. `TestAHalfWhoseVerdictIsLostIsNotAppliedAgain` showed it, and expected a person.

**Cause.** A participant's vote said how far it had got, and not which of a batch's intents it had.

**Fix.** Each subordinate stores the numbers that it has written. The replay commits an intent that any database has, and applies the missing part. See [proving a history](../proving-a-history.md).

**Test.** That test, which now requires the rows in both databases.

**Cost.** One more insert in each subordinate.

**The attempt to break it,** by a model that had not written it. Failed each of two databases over under joint commits, with synchronous and asynchronous standbys, and in one run with refusals, restarts and a killed gateway. The sums matched the acknowledgements, and nothing was parked.
