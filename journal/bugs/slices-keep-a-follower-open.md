# Slices kept a follower's rows locked behind a stalled batch

**How it showed.** By reading, and then in a test. A batch stalls before its `COMMIT`, while intents keep arriving. Its follower kept its rows until it was full or that batch timed out, and not for 500 ms.

**Cause.** The limit bounded each wait, and every slice began a new one.

**Fix.** A follower also gives way once no batch ahead has got further for 500 ms. A limit on the sum of its waits would have broken up a long line that is slow, but moves.

**Test.** `TestSlicesDoNotKeepAFollowerBehindAStalledBatch`.

**The attempt to break it** was by reading, and found nothing. A follower that gives way has taken no more intents, and the batch at the head never gives way, so the lane goes on.
