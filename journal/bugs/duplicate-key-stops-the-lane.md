# duplicate-key-stops-the-lane: one duplicate key stops every commit on a database for 10 s

**Open.** Found at 0693ddee by a model that tested the lane under load.

**How it showed.** One duplicate key stops every commit on a database for 10 s. It takes a second unique column, and 200 new rows of one table in a batch, from one workflow or many. With 1% duplicates at 800 orders a second, almost nothing committed for 21 s.

**Cause.** `pgdriver/foldlane.go` redoes a fold whenever `distrustPuts` says so. The redo counts 200 absent rows itself, and so repeats until the time-out.

**A fix to try.** Redo only if that try had an unread row. Bound all redos of one request, and then stop folding.

**Test.** The slow story `slow/lane/duplicate_key_stops_the_lane.py`.
