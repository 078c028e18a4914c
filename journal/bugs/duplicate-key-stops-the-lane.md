# duplicate-key-stops-the-lane: one duplicate key stops every commit on a database for 10 s

**Fixed.** Found at 0693ddee by a model that tested the lane under load.

**How it showed.** One duplicate key stops every commit on a database for 10 s. It takes a second unique column, and 200 new rows of one table in a batch, from one workflow or many. With 1% duplicates at 800 orders a second, almost nothing committed for 21 s.

**Cause.** A fold was redone after a duplicate key whenever its table had seen 200 new rows in a row. The redo read 200 absent rows itself, and so earned the next redo.

**Fix.** It is redone only if that very try has left a row unread (`pgdriver/foldfresh.go`). Whatever the reason, a request folds no more after 32 tries.

**Test.** `TestADuplicateAmongManyNewRowsIsRefusedAtOnce`. The slow story `slow/lane/duplicate_key_stops_the_lane.py`.

**Cost.** None.

**The attempt to break it,** by a model that had not written it. It read the change and found no gap. Its script passes, and it tried no further case.
