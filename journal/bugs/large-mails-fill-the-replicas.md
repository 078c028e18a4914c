# large-mails-fill-the-replicas: large mails fill every replica's memory

**Open.** Found at 0693ddee by a model that tested the core at its limits.

**How it showed.** The mail service is down, and mails have 60 KB. With 45,000 owed, each idle replica had 3.3 GB, under a `GOMEMLIMIT` of 1,700 MiB. Nothing was refused. The manual says that a replica needs 2 GB, and that a backlog is on disk.

**Cause.** `internal/txn/outbox/flow.go` keeps 50,000 effects in memory, whatever their size. `max_kept_mib` does not count them.

**A fix to try.** Bound every spilling table by bytes. By reading, a home's feed has the same flaw: 20,000 chunks of 512 KiB.

**Test.** The slow story `slow/core/large_mails_fill_the_replicas.py`.
