# seventeenth-key-delays-the-others: with over 16 slowed keys, other keys' seals wait

**Open.** Found by a model that tried to break the fix of [one-key-delays-the-others](one-key-delays-the-others.md).

**How it showed.** 429s have slowed 17 keys of one service. A purchase under a quiet key then waits behind the seals of the seventeenth.

**Cause.** Only 16 keys of a service have queues, since the first seal of every queue is judged after every command. The others wait in the service's queue.

**A fix to try.** Judge the keys' queues only in sweeps, which needs no bound.

**Test.** `TestASealDoesNotWaitBehindAnyNumberOfSlowedKeys`, which is expected to fail.
