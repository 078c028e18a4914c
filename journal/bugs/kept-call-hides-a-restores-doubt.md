# kept-call-hides-a-restores-doubt: after a restore, a child that has committed "has not committed", and its join sees `FAILED`

**Fixed.** Found by a model that tested the operator's tools from outside.

A submitted child has charged, and is open at the backup. It commits in the lost time. The operator goes down the runbook's table, and gives up the parked refund, which keeps the charge. `sluice submissions done` then answers "no restore or recovery has left workflow ... in doubt, so it has not committed". A `retry` would charge again, and after `cancel` the join sees `FAILED` for a customer who was charged and mailed.
In the other order all is well. This brings back [cancel-after-a-restore-lies-to-a-join](cancel-after-a-restore-lies-to-a-join.md).

**Promise.** D45e and N224.

**Cause.** `MayHaveCommitted` in `txn/submissions/restore.go` goes by the text of the row's reason. `noteCallMayStand` in `txn/givenup.go` parks the row again with another reason.

**Fix.** A submission in doubt that is parked again keeps the doubt at the start of its reason, where the operator also reads it. A field was not used, since a restore runs at level 4, whose rows must stay as they are.

**Test.** `TestASubmissionThatIsParkedAgainMayStillHaveCommitted`, and the script of this name.

**Cost.** None.

**The attempt to break it,** by a model that had not written it. After the give-up, a second backup and restore still allowed done, and a cancel gave the join PENDING and not FAILED. Held.
