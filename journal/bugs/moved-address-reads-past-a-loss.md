# moved-address-reads-past-a-loss: a workflow commits on a row that lacks a confirmed commit

**Open.** Found at 0693ddee by a model that tested the lane under load.

**How it showed.** A workflow commits on a row that lacks a confirmed commit. A service that is only read has its address moved to another service's database. That database is then restored. This is rare.

**Cause.** `relay/ids.go` remembers "a different database" until a restart.

**A fix to try.** Compare the id whenever a session opens.

**Test.** The slow story `slow/lane/moved_address_reads_past_a_loss.py`.
