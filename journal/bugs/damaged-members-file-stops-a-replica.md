# damaged-members-file-stops-a-replica: one flipped bit in `MEMBERS` kept a replica from starting

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** The replica exited, and blamed its flags.

**Cause.** Nothing told a damaged file from wrong flags.

**Fix.** A checksum is kept beside the file, where 0.3.0 overlooks it. A mismatch is damage. The file is [written again](damaged-members-file-hides-the-survivor.md) if the checksum matches the flags, and otherwise the data is set aside and rebuilt.

**Test.** `TestADamagedMembersFileCostsTheDataOnlyIfItsSumIsDamagedToo`.

**The attempt to break it,** by a model that had not written it. An emptied MEMBERS, a damaged checksum and a node that was put back to 0.3.0 all start. On the last disk the fix defeats a recovery that 0.3.0 made: damaged-members-file-hides-the-survivor.
