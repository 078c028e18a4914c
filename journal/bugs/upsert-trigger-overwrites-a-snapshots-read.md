# upsert-trigger-overwrites-a-snapshots-read: a trigger turns an insert into an update of a snapshot's row

**Fixed.** Found by a model that tried to break [the rule by cells](../unchanged-since-the-snapshot.md#every-write-is-followed).

**Cause.** A `BEFORE INSERT` trigger's update of the row with the new key passed for a part of the insert.

**Fix.** Only an `AFTER` trigger can amend its own row.

**Test.** The script `upsert_trigger_overwrites_a_snapshots_read.py`.

**Cost.** None measured. That entry says what is left.
