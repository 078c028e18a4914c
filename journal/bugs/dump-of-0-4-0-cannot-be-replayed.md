# dump-of-0-4-0-cannot-be-replayed: a dump of 0.4.0 with an open booking cannot be replayed

**Fixed.** Found at 0693ddee by a model that tested the operator's tools from outside.

**How it showed.** A dump of 0.4.0 with an open booking was restored after the upgrade. The replay asked for the new guard. That SQL waited for the booking, which only the replay ends. The database stayed barred.

**Cause.** A replay made the reservation of each lost promise again, and waited for a current guard to do so. It did that also for a promise that had long ended, whose reservation keeps nothing.

**Fix.** A replay passes over a reservation that cannot be made if its promise has ended. Its writes are a later entry, which is judged by itself. An open promise still waits for the guard, since its units must be held.
To skip every ended promise's reservation would be simpler. But a promise that a restore of Sluice has cut off is not open in the log, and its rows should stay reserved where they can.

**Test.** `TestOnlyAnOpenPromiseHasAReplayWaitForANewGuard`, and the slow story `slow/operator/dump_of_0_4_0_cannot_be_replayed.py`, which now goes by way of 0.5.0.

**Cost.** None.
