# snapshots-wait-for-another-database: reports of a healthy database wait while its commits go on

**Fixed.** A model that tested the databases from outside found it. A participant crashed between `PREPARE` and `COMMIT PREPARED`. The coordinator's workflows committed, but its snapshots waited for the whole outage.

**Cause.** The snapshots were right, and the commits were wrong: they passed an intent that had not committed. The coordinator's only readable state has that intent's rows, so a snapshot would show half of a workflow whose other half may yet be lost.

**Fix.** Nobody passes such an intent any more, so commits and snapshots both wait, and both end when the participant is back. **The wait itself stays.** To exempt tables that the intent did not name would be wrong beside any trigger or view. See [proving a history](../proving-a-history.md).

**Test.** The script of that name, which now requires a snapshot wherever commits go on.

**Cost.** A healthy database waits while it shares a commit that is in doubt.
