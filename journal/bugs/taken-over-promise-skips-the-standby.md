# taken-over-promise-skips-the-standby: a promise that is taken over skips the standby

**Fixed.** Found at 0693ddee by a model that checked what the code assumes against PostgreSQL's and SQLAlchemy's sources.

**How it showed.** The url is one name, with a synchronous standby. A gateway dies while its `PREPARE` waits for that standby. The other finds the transaction, and books. After a failover another program takes the key, so the booking stands and its order is parked.

**Cause.** The takeover in promiseprepare.go writes nothing, and `vouchFor` waits only for listed hosts.
See, in PostgreSQL's source, `EndPrepare` in src/backend/access/transam/twophase.c lists the transaction before it waits.

**Fix.** Rule 3 of [the rules for ending promises](../ending-promises.md). Each preparation and each takeover ends with an ordinary commit of its own, whose wait for the standbys covers the earlier PREPARE.

**Test.** `TestNoCallRestsOnASlotThatASecondPassNeeds` shows that a takeover makes that commit, and the tests of `vouchFor` what it waits for. The slow story `slow/assumptions/taken_over_promise_skips_the_standby.py`.

**Cost.** One more commit for each database of a prepared promise.
