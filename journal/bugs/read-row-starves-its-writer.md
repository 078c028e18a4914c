# read-row-starves-its-writer: another program waits about 4 s to update a row that all orders read

**Open.** Found at 0693ddee by a model that tested the lane under load.

**How it showed.** Another program waits about 4 s to update a row that all orders read. It takes two databases, 3 ms away, and 300 orders a second.

**Cause.** A follower shares the row before the last batch's lock holder ends (`pgdriver/foldbehind.go`, `jointreads.go`). PostgreSQL lets sharers pass a waiting writer.

**A fix to try.** Have the line leave a gap every few batches.

**Test.** The slow story `slow/lane/read_row_starves_its_writer.py`.
