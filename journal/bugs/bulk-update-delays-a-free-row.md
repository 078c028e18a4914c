# bulk-update-delays-a-free-row: a row that was locked for 0.3 s keeps its workflow waiting for 30 s

**Open.** Found at 0693ddee by a model that tested the lane under load.

**How it showed.** A row that was locked for 0.3 s keeps its workflow waiting for 30 s. It takes 1,000 workflows that wait for other rows, as behind a bulk update.

**Cause.** All watches share four probes, and each probe waits 50 ms (`pgdriver/locks.go`). The waiters' sessions queue likewise.

**A fix to try.** Probe all of a table's watched rows in one `SKIP LOCKED` statement.

**Test.** The slow story `slow/lane/bulk_update_delays_a_free_row.py`.
