# absent-get-hangs-the-deciding-service: the lock for an absent row stops the deciding service

**Open.** Found by a model that tried to break [the locks on what was read](../locking-what-was-read.md). It came with those.

**How it showed.** A workflow finds that its order has no shipment, and books. The shipping service inserts that shipment in the same database, before it answers.
At 0.5.0 that committed at once. Now it had not ended after 45 s, and `sluice why` said only that the service times out. With `own_keys` on the collection it commits.

**Cause.** The promise locks the table in `SHARE` mode, and cannot tell the deciding service from any other program. [A deciding function](deciding-function-waits-for-its-promise.md) meets the same.
A lock on that key alone would stop the service too. To take no lock would bring back [a wrong answer](absent-row-is-not-kept.md), so the lock stays, and the changelog has an upgrade step.

**A fix to try.** While a call times out, have `why` name the processes that wait for its promise.

**Test.** The slow story `slow/record/absent_get_hangs_the_deciding_service.py`.
