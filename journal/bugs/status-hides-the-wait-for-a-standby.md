# status-hides-the-wait-for-a-standby: commits wait for a standby, and `sluice status` shows no trouble

**Fixed.** Found by a model that tried to break the fixes of lost commits.

A listed standby is down, and a workflow that adds to a record waits. The documents say that `sluice status` gives that host's place. After 75 s it showed no trouble. In a run of 48 s, nor did `sluice why` or the gateway's log name the host.

**Cause.** By reading, `askLane` in `relay/lane.go` does not note its failure as the service's last error. The reason goes to the lane's `Trouble`, which the status does not show.

**Fix.** `askLane` notes each failure as its service's last error, which the status shows.

**Test.** `TestTheStatusNamesTheStandbyForWhichACommitWaits`, and the script `databases/status_hides_the_wait_for_a_standby.py`.

**Cost.** A failing lane adds at most one error a second to the log.
