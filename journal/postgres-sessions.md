# Which server a session is on, when a commit counts, and what a statement is called

A check of 7b7186fe against PostgreSQL's and pgx's sources found two ways to lose data, on PostgreSQL 15 and 18, and one that was only a lead.

## A session that outlives its address

An address led to a standby for a moment, as in a switchover. The lane reconnected, because its writes failed. The pool's reads did not fail, so it kept
its standby sessions, for up to an hour. The lane repeats a workflow's SQL reads in one of those. With the standby's replay paused, a workflow's
0 + 1 committed over another program's + 100, in about three runs of five. A committed irreversible statement was still unsent after 60 s.

| option | verdict |
| --- | --- |
| default to `target_session_attrs=read-write` | It ends the two cases that were found. It leaves a session on an old primary that still runs: `TestThePoolLeavesAnOldPrimaryThatTheLaneHasLeft` loses the same update with no standby in the pool. A `url` could also switch it off |
| ask `pg_is_in_recovery()` at each borrowing | the same gap, and a cost for each request |
| a short lifetime for sessions | it only narrows the window |
| **one server for all sessions** | chosen |

Each new session asks whether it may write, and when its server started. One that may not is closed. One that finds another start begins a new term, and
sessions of earlier terms are dropped. The lane looks at the term again before its COMMIT. A count is used, and not the start itself, because an address
that alternates between two servers would otherwise pass that look. The system identifier cannot tell a standby from its primary, and a proxy hides the address.

It costs one round trip for each new session, and a mutex for each borrowing. Neither was measured.

Writing the tests found one more case. Statements outside the lane began with `BEGIN READ WRITE`, which overrides `default_transaction_read_only`.
So they went on writing to an old primary that had been fenced off in that way. They now use the server's default, and its refusal empties the pool.

Two servers that both take writes are still the operator's to prevent. A driver notices the second only when it next opens a session.

## A cancelled wait for a synchronous standby

After `pg_cancel_backend`, PostgreSQL answers COMMIT with success and a warning. The workflow committed and its mail went out. After a failover its row was gone.

The warning is now no answer. It is known by the function that raises it, since its text is translated and its code is the general 01000.
Sessions set `client_min_messages`, because a role's setting could hide it. Nothing else was needed: the repeat of a request already commits a write
of its own, whose wait covers the first commit. The check is in `exchange`, so it covers the closing of a lane too, which the find did not name.

## Statements with one name in every session

Behind PgBouncer 1.18 in transaction mode, PostgreSQL rejected 299 binds that had met another session's `sluice_N`. Two with as many parameters would have run in each other's place.

A digest of the SQL would make that harmless. But a second Parse of the same name fails with 42P05, which the lane blames on the workflow, and a cancellation
between Parse and Describe would cause that with no pooler. So each name has 128 random bits. A missing name gives 26000, which refuses nobody for good.
This does not make such a pooler work.

## Tests

`primary_test.go`, `durable_test.go` and `TestNoTwoSessionsGiveAStatementTheSameName` in pgdriver use real standbys. All ten cases failed with the old driver.
`readOnlyServer` expected "no answer" from a read-only server, ten times. It now expects "not sent", since no session is opened, and still refuses nobody.
None of this is in the simulator, whose database stands in for the whole driver.

A second reader found that `readOnlyServer` no longer reached the error 25006, which an open session still meets. `TestAServerThatBecomesReadOnlyRefusesNobody` now does.

## The attempt to break it

On real processes, the moment on a standby lost no update in five runs of five: each workflow was repaired with the other program's 100.
After the cancelled wait no mail went while the standby was down, and the row was there after the failover. The same held with `pg_terminate_backend`, on a server with `synchronous_commit = off`.
Nothing was run behind a pooler. The same attempt found [a trigger's lost update](sdk-contract.md#a-triggers-change-was-lost), which the lane now refuses.
