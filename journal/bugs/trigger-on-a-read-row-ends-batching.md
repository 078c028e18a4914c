# trigger-on-a-read-row-ends-batching: a common trigger cuts a lane from over 300 commits a second to 30 to 60

**Open.** Found at 0693ddee by a model that tested the lane under load.

**How it showed.** A common trigger cuts a lane from over 300 commits a second to 30 to 60. A workflow reads an order, adds a line whose trigger updates that order, and charges in the ledger. If 2 to 5% do that, all workflows wait, and many are `OVERLOADED`.

**Cause.** The lock holder cannot share the row (`pgdriver/jointreads.go`). `suspects.go` then commits the whole batch one workflow at a time.

**A fix to try.** Let the holder say which rows it missed, and cut the batch there. Let suspects halve a batch.

**Test.** The slow story `slow/lane/trigger_on_a_read_row_ends_batching.py`.
