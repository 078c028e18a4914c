# restored-participant-goes-unnoticed: after a restore on a running server, the last pallet sells twice

**Fixed.** A model that tested the databases from outside found it. `pg_restore` removed a joint order from its participant. Nothing was parked, and the pallet was sold again.

**Cause.** A server was audited only when its start time changed, and a lane checked only its own count.

**Fix.** Every transaction checks the database's floor, whichever lane or statement made it, and each gateway checks it once a second. See [proving a history](../proving-a-history.md).

**Test.** `TestADumpThatIsRestoredOnARunningServerSellsNothingTwice`, `TestSeedsOfLossesLeaveEachCommitInItsPlaceOrNamed`.

**Cost.** One indexed query in a batch that follows another lane's commit or a statement, in the same round trip.

**The attempt to break it,** by a model that had not written it. Dumps restored on running servers were noticed, also under traffic. A SQL write that commits while the dump is still loading is lost in silence.
