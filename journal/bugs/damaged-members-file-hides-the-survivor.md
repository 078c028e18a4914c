# damaged-members-file-hides-the-survivor: one flipped bit in `MEMBERS` makes `recover` call the last disk empty

**Fixed.** Found by a model that tried to break the fixes of the operator's tools.

Two replicas are lost. The third has a sound log and checkpoint, and a flipped bit in `MEMBERS`. It is started once, as a supervisor would do. `sluice recover` then says that it "is empty or was never filled, so it is not the survivor". Its data is in `damaged/`, which neither that message nor the runbook names.
0.3.0 recovers it, so this comes from the fix of [damaged-members-file-stops-a-replica](damaged-members-file-stops-a-replica.md).

**Cause.** `bindMembership` has all the data set aside, though the checksum matches the flags and so proves what the file said.

**Fix.** If the checksum is that of the flags, the replica writes `MEMBERS` again as it starts, and keeps its data.

**Test.** The script `operator/damaged_members_file_hides_the_survivor.py`, and `TestADamagedMembersFileCostsTheDataOnlyIfItsSumIsDamagedToo`.

**Cost.** If the checksum is damaged too, or the flags are wrong, the data is still set aside, and `recover` does not name `damaged/`.

**The attempt to break it,** by a model that had not written it. Flipped a bit in the ids of MEMBERS, in a cluster with a home. recover refused and blamed --replicas until the replica had been started once, and then kept the commit.
