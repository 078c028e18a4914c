# retry-after-a-restore-reuses-a-key: a retry after a restore had the key of a lost retry

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** A payout was retried and refused in the lost time. After the restore, `retry` sent the same key, and the bank repeated its refusal.

**Cause.** A retry only added 1 to the generation, as the lost history had.

**Fix.** The first retry after a loss also replaces the part of the key that names a history. A jump of the generation was rejected, since operators type the round.

**Test.** `TestARetryAfterALossHasAKeyThatTheLostHistoryHadNot`.

**The attempt to break it,** by a model that had not written it. It holds with a home, and with a backup of 0.3.0 after upgrade finish. Before that step the key is still reused.
