# broken-statement-takes-every-slot: one broken reversible statement stops all others in its database

**Open.** Found by a model that tried to break [the list of the data's faults](../what-is-a-refusal.md). 0693ddee does not have it, since it failed those orders for good. That was worse, so the list stays.

**How it showed.** The table of a reversible statement is renamed, and 20 orders make it. A sound reversible statement of another workflow then waits for its service. All went on within seconds once the table was back, each order once.
With 300 such orders on a broken read, bufferable statement or irreversible one, other workflows went on committing.

**Cause.** Such an error is now retried as in an outage, and a reversible call keeps its place in the service's `concurrency`, which is 16, and its resources. By the code that lasts until `retry_for`, 30 minutes, and then the next order takes the place.
The same holds for a value whose error is not on the list, as one from PL/Python.

**A fix to try.** The database knows that the call had no effect. Store that under its key, and end the call with a result that is no refusal, so that its attempt aborts and is tried again under a new key. The log has no such result yet, so this needs a level.

**Test.** The slow story `slow/record/broken_statement_takes_every_slot.py`.
