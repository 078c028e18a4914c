# replay-renumbers-serial-ids: a replay cancels another customer's order, and reports success

**Fixed.** A model that tested the databases from outside found it. After a lossy failover, the replayed inserts drew other `serial` ids, so Ann's confirmed cancellation hit Bob's order.

**Cause.** The replay ran an intent's steps again, and took any acceptance for the original. The tail keeps nothing that the database generated.

**Fix.** A replay makes only writes that are known to be exact: those to records, with no trigger, rule or varying default. At any other it stops and asks. `--inexact` is the operator's answer for all of them. See [proving a history](../proving-a-history.md).

**Test.** `TestAReplayStopsAtWhatItCannotStoreExactly`, `TestSeedsOfLossesLeaveEachCommitInItsPlaceOrNamed`.

**Cost.** A table with `created_at DEFAULT now()` or an audit trigger needs `--inexact` or a person. We first meant to record what the database generated, but no query lists the rows that a statement or a trigger wrote.

**The attempt to break it,** by a model that had not written it. The replay stopped at a clock default, a nested domain's default, a uuid, a serial and a deferred trigger. It stored another time for the literal "now": replay-moves-now.
