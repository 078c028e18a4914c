# taken-over-promise-skips-the-standby: a promise that is taken over skips the standby

**Open.** Found at 0693ddee by a model that checked what the code assumes against PostgreSQL's and SQLAlchemy's sources.

**How it showed.** The url is one name, with a synchronous standby. A gateway dies while its `PREPARE` waits for that standby. The other finds the transaction, and books. After a failover another program takes the key, so the booking stands and its order is parked.

**Cause.** The takeover in promiseprepare.go writes nothing, and `vouchFor` waits only for listed hosts.
See, in PostgreSQL's source, `EndPrepare` in src/backend/access/transam/twophase.c lists the transaction before it waits.

**A fix to try.** Whoever finds earlier work commits a write, as durable.go requires.

**Test.** The slow story `slow/assumptions/taken_over_promise_skips_the_standby.py`.
