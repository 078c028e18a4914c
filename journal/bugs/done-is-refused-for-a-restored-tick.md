# done-is-refused-for-a-restored-tick: Sluice says that a scheduled run has not committed, though it has

**Fixed.** Found by a model that tested the operator's tools from outside.

A schedule ticks after the backup, and its run sends the invoices. The restored cluster parks that run. The runbook's `sluice submissions done` answers "no restore or recovery has left workflow ... in doubt, so it has not committed". An operator who believes that retries it, and invoices twice.

**Promise.** N224 and D45p. 0.3.0 has no `done`.

**Cause.** `Machine.tick` in `txn/schedule.go` parks the run with a reason of its own, and `MayHaveCommitted` knows only the text `restoredReason`.

**Fix.** Both reasons stand in one place, with the one test for doubt.

**Test.** `TestASubmissionThatIsParkedAgainMayStillHaveCommitted`, and the script of this name.

**Cost.** None.
