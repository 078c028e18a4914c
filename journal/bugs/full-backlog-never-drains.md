# full-backlog-never-drains: a full backlog never drains

**Open.** Found at 0693ddee by a model that tested the core at its limits.

**How it showed.** Orders are submitted until the bound of a million. Each order submits a receipt. Every commit then aborts as `OVERLOADED`, so no order ends to make room.
There were 0 commits and 11,069 aborts in 30 s, with nobody submitting. A backlog of 999,000 moves. 0.4.0 has this too.

**Cause.** `CheckChild` in `internal/txn/submissions/submissions.go` refuses a child while the table is full, though its parent is about to leave.

**A fix to try.** Never refuse a commit for a bound that only commits can ease. Put such a child on the shelf, due at once.

**Test.** The slow story `slow/core/full_backlog_never_drains.py`.
