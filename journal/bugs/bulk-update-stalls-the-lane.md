# bulk-update-stalls-the-lane: orders for free rows wait for seconds beside a bulk update

**Open.** Found at 0693ddee by a model that tested the lane under load.

**How it showed.** Orders for free rows wait for seconds beside a bulk update. It takes a foreign key, a `DEFAULT now()`, and 60 to 130 orders a second for locked rows. The median wait rose from 0.01 s to 3 to 5 s.

**Cause.** `pgdriver/fold.go` does not fold a busy row's intent if it may store the time. The other path waits for each row, and its canceller looks every 10 ms (`cancel.go`).

**A fix to try.** Answer busy from the fold. Only a waiter's transaction has the wrong time.

**Test.** The slow story `slow/lane/bulk_update_stalls_the_lane.py`.
