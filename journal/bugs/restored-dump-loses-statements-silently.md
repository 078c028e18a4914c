# restored-dump-loses-statements-silently: a restore removes a confirmed statement, and nobody is told

**Fixed.** A model that tested the databases from outside found it. After `pg_restore` on a running server, the order's row was named and replayed. Its invoice was never named.

**Cause.** An audit skipped all statements that the present server had confirmed.

**Fix.** That exemption is gone, and the floor has the keys of the last statements. Audits also skipped every key beyond its lifetime. Such a key now counts as forgotten only if the database has a later answer, since only a later statement deletes it. See [proving a history](../proving-a-history.md).

**Test.** `TestAnExpiredKeyIsMissedUnlessALaterCallMayHaveDeletedIt`, `TestADumpThatIsRestoredOnARunningServerSellsNothingTwice`, `TestSeedsOfLossesLeaveEachCommitInItsPlaceOrNamed`.

**Cost.** One more round trip to the database for each statement.

**The attempt to break it,** by a model that had not written it. A statement made after the upgrade was named and barred its database. One made before it was lost in silence, and its seat sold twice.
