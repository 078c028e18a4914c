# late-write-waits-for-its-own-promise: a booked workflow never ended, and nothing was parked

**Fixed** before any release. Found by a tester of [late writes first](../late-writes-first.md).

A booking got a customer, changed a unique column of hers or locked her `FOR UPDATE`, and added late to a row that refers to her. Its call was accepted, and its first apply was then busy for ever.

**Cause.** An apply updates a shared row twice, for its held units and for its add. PostgreSQL checks the foreign keys of a row that its own transaction has written, even if they are unchanged, and so locks the parent `FOR KEY SHARE`.
The prepared writes had that parent, and commit only after the late ones. No release takes them by then.

**Fix.** Once a preparation has its locks, another session tries that lock on the parents of its late rows. If one is taken, the gateway seals again with that collection early (`pgdriver/promiseparents.go`).
A rule by tables would have made the stock early in every booking whose statement reads the product's price.

**Again, with two bookings.** That fix looked only in the preparation's own database, and only for a new promise. Two bookings then waited for each other, if each locked in one database the parent of the other's late row.
Each preparation now looks in all the promise's databases, also when it is made again after a release. Of any cycle, the promise that locks last sees another's lock, and gives way before it prepares.

| option | verdict |
| --- | --- |
| look once, after all databases have prepared | A promise that is made again could not give way then, since no relay rolls back on its own |
| keep the parents `FOR KEY SHARE` in the read locks | Each late database would need a prepared transaction, and other programs' `FOR UPDATE` on a popular parent would starve |
| update each row once, so that PostgreSQL checks no key | Other intents of the batch update it too, and so may a trigger |

**The attempt to break it.** A model that had not written it found two more booked orders that never ended, and were never parked. Each passed without its trigger.

| trigger | fix |
| --- | --- |
| The foreign key is declared on a partition, and not on its table | The list of parents has the keys of every partition |
| After a release, another program gives the late row a parent that the promise locks. Made again, the promise gave way to its own lock for ever | It cannot change its forms after the call, so it is parked with that reason. The lock is its own if another session still sees it while the promise shares that parent |

A late row whose trigger logs to a table with such a key held on real servers, since that write is early.

**Tests.** `TestNoLateWriteWaitsForItsOwnPromise`, `TestNoTwoBookingsWaitForEachOthersParents`, `TestNoLateWriteWaitsForItsPartitionsParent` and `TestAReleasedPromiseWaitsOnlyForOthersLocksOnItsParents`.
