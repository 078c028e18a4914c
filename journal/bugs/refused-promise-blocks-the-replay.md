# refused-promise-blocks-the-replay: a refused promise blocks a participant's replay

**Open.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** The second database is restored from a backup made during a call that was refused. Each replay waits for that transaction, and blames "another program".

**Cause.** The release is not in a participant's tail (`txn/floors.go`), and `pgdriver/early/receipts.go` spares prepared writes.

**A fix to try.** Record each release in all its databases.

**Test.** The slow story `slow/bookings/refused_promise_blocks_the_replay.py`.
