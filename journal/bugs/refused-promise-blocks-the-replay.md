# refused-promise-blocks-the-replay: a refused promise blocks a participant's replay

**Fixed.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** The second database is restored from a backup made during a call that was refused. Each replay waits for that transaction, and blames "another program".

**Cause.** The release is not in a participant's tail (`txn/floors.go`), and `pgdriver/early/receipts.go` spares prepared writes.

**Fix.** That of [replay-waits-for-a-refused-promise](replay-waits-for-a-refused-promise.md), which needs no release in the tail.

**Test.** `TestAReplayRollsBackARefusedPromiseAndCommitsABookedOne`. The slow story `slow/bookings/refused_promise_blocks_the_replay.py`.

**Cost.** None.
