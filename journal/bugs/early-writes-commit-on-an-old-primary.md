# early-writes-commit-on-an-old-primary: a failover lost a booking's early writes, and nothing said so

**Fixed** before any release. Found by a model that read the code.

A standby that had a promise prepared was promoted while the old primary still answered. `COMMIT PREPARED` went to the old one, by a pooled session. The lane then opened a session, reached the new one, and accepted the apply.
The workflow had committed, so a sweep would roll back the transaction that was still prepared there. No loss was reported, since the lane's own commit was whole.

**Promise.** A lost commit is found and named.

**Cause.** The lane's delete of the marker is the record of the early commit, but it succeeds where there is no marker.

**Fix.** The lane may use only the servers on which its batch's prepared transactions were looked up (`settlement.permit`). On another it starts again.

**Test.** `TestNoApplyRestsOnEarlyWritesThatAnOldPrimaryCommitted`.
