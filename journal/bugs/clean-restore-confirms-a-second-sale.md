# clean-restore-confirms-a-second-sale: workflows commit while a restore drops the user's keys

**Fixed.** Found at b9791818 by a model that tested the operator's tools from outside.

**How it showed.** `pg_restore --clean` had dropped a unique index, and waited for a report. An order for a sold seat committed, and its mail left. Other orders failed for good, since their table had no primary key ([that bug](clean-restore-fails-orders-for-good.md)).

**Cause.** Sluice saw a restore only once its own tables were dropped, which comes after all keys, indexes and triggers.

**Fix.** `sluice_progress` has a policy with no effect, which a restore drops first and makes last. Each proof asks for it, and for the real primary keys in place of `relhasindex`. [The options](../noticing-a-restore.md).

**Test.** `TestNothingCommitsOnceARestoreHasDroppedARule`.

**Cost.** Three more lookups in the catalog for each table in a proof, in the same round trip. A dump with `--no-policies` needs the SQL of `sluice tools sql` afterwards.

**Left.** A dump that was taken before the policy was added does not drop it, so that restore shows only once it reaches Sluice's keys. A user's policy in a schema that sorts after Sluice's is dropped a moment earlier.

**The attempt to break it** found [a gateway that put the policy back](gateway-puts-back-a-dropped-policy.md). Tables that 0.5.0 had made worked with old and new gateways side by side, also for a role that does not own them.
