# dump-of-0-4-0-cannot-be-replayed: a dump of 0.4.0 with an open booking cannot be replayed

**Open.** Found at 0693ddee by a model that tested the operator's tools from outside.

**How it showed.** A dump of 0.4.0 with an open booking is restored after the upgrade. The replay asks for the new guard. Its SQL waits for that booking, which only the replay ends.

**Cause.** `passOf` in `gateway/relay/promise.go` accepts the old guard only at level 5.

**A fix to try.** Do not replay the reservation of a promise that has ended.

**Test.** The slow story `slow/operator/dump_of_0_4_0_cannot_be_replayed.py`.
