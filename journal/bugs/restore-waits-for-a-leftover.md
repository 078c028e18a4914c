# restore-waits-for-a-leftover: a command and the sweep wait for each other

**Open.** No answer is wrong. Found by a model that read the code of [lock holders](../reads-outlast-writes.md).

**How it showed.** A relay had left a lock holder or a subordinate prepared. Before the sweep came, a command asked for all of `sluice_progress`. It waited, and every sweep ran into its lock time-out. Once the command was cancelled, the sweep went on.

**Cause.** The prepared transaction has a lock on that table. The sweep must read the table to learn its lane, and so queues behind the command.

**What was considered.** A holder could do without that lock, but its row could then be dropped, and nobody would find it. A subordinate cannot, since it has written its vote. Names that carry the lane would let the sweep end either without the table, but a name has only 200 bytes.

**Test.** `TestASweepPassesACommandThatAwaitsWhatIsLeftPrepared`, which CI expects to fail.
