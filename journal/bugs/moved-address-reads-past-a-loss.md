# moved-address-reads-past-a-loss: a workflow commits on a row that lacks a confirmed commit

**Fixed.** Found at 0693ddee by a model that tested the lane under load.

**How it showed.** A workflow commits on a row that lacks a confirmed commit. A service that is only read has its address moved to another service's database. That database is then restored. This is rare.

**Cause.** The relay compared each database once with the other services' ids, and remembered a difference until a restart.

**Fix.** That memory is gone. Each session reads the id before it is admitted (`pgdriver/ownid.go`). The id is also read each second, for sessions that are older than it, and a match ends them all.

**Test.** `TestNoSessionIsUsedOnAnotherServicesDatabase`. The slow story `slow/lane/moved_address_reads_past_a_loss.py`.

**Cost.** With several databases, one more round trip for each new session, and one query a second. While `sluice_progress` is locked against readers, only the sessions that end promises can open, since a restore may be waiting for one. A request no longer looks anything up.

**The attempt to break it,** by a model that had not written it. It read the change, and timed first commits on links of 50 ms each way, also after all sessions had been ended. They took as long as at 0693ddee. Its script passes, and it moved no address in any other way.
