# kept-call-hides-a-restores-doubt: after a restore, a child that has committed "has not committed", and its join sees `FAILED`

**Open.** Found by a model that tested the operator's tools from outside.

A submitted child has charged, and is open at the backup. It commits in the lost time. The operator goes down the runbook's table, and gives up the parked refund, which keeps the charge. `sluice submissions done` then answers "no restore or recovery has left workflow ... in doubt, so it has not committed". A `retry` would charge again, and after `cancel` the join sees `FAILED` for a customer who was charged and mailed.
In the other order all is well. This brings back [cancel-after-a-restore-lies-to-a-join](cancel-after-a-restore-lies-to-a-join.md).

**Promise.** D45e and N224.

**Cause.** `MayHaveCommitted` in `txn/submissions/restore.go` goes by the text of the row's reason. `noteCallMayStand` in `txn/givenup.go` parks the row again with another reason.

**Proposed rule.** The doubt is a field of the row, which only an operator's retry clears.

**Test.** The script `operator/kept_call_hides_a_restores_doubt.py` is expected to fail.
