# dropped-database-comes-back-as-new: a restored database hid its loss under a new name

**Fixed.** Found by reading.

A service was dropped, its database was restored to before it had an id, and it was added under another name. The file was taken, nothing was parked, and commits went on.

**Cause.** A database that showed no id counted as new, though a restore can take the id away.

**Fix.** While a history belongs to no service, a file with an unknown database is refused, and the refusal names [both ways on](../renamed-databases.md#a-database-that-comes-back-without-its-id).

**The same mistake elsewhere.** A service that had never committed could get the restored database's url. And a database that had been renamed before its drop, and was forced back under one name, did not answer for the commits under the other.

**Tests.** `TestADroppedDatabaseThatHasLostItsIDIsNotTakenForNew` and `TestAHistoryFollowsItsDatabasesID`.
