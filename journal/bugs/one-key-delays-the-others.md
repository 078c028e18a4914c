# one-key-delays-the-others: seals wait behind another key's

**Fixed.** Found by a model that read the journal.

**How it showed.** 429s had slowed one key. Its purchases' seals waited, and so did younger seals of every key.

**Cause.** Owed purchases were counted for a service, and their seals had one queue.

**Fix.** At level 6 a purchase keeps its key, and its home returns that with its end. The orderer counts up to 1,024 keys for each home and service. Any other purchase counts against every key, as all did before.
A seal waits in its key's queue if that key's own purchases are most of its backlog, and otherwise in the service's.

| option | why not |
| --- | --- |
| only a queue for each key | a slowed key counts all owed purchases as its backlog, so it starves once the others can pass it |
| counts in 64 buckets | one key in 64 still waits for the slowed one |
| every seal that waits goes to its key's queue | one whose backlog is others' purchases is passed by those for ever. So is one with two busy keys, which each refill while it waits for the other |

**What is left.** A seal with several keys at one service counts all purchases at its slowest key's rate, and may hold up younger seals. The timers of one key are among [the open reports](../open-reports.md).

**Tests.** `purchase_keys_test.go` in `txn`, with and without a home. It was not run on real processes.

**The attempt to break it.** Twelve random stories of 70 seals mixed keys, parked purchases, a home, restarts and a raised level. All seals committed, and no count was left.
But the first seal of every queue is judged after every command of the cluster. In one timing of an idle machine that took 0.5 µs with one slowed key, 6 µs with ten and 82 µs with a hundred, so a storm of 429s could fill the leader's thread.
Only 16 keys of a service now have queues, which took 18 µs with a hundred. The seals of further slowed keys wait in the service's queue, and hold up the younger ones, as before level 6. To judge these queues only in sweeps would need no bound, and was not built.
