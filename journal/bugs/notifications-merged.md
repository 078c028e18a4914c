# The notifications of several workflows were merged

## How it showed

Three workflows committed `pg_notify` with one payload, and one notification came.

## Cause

PostgreSQL merges the equal notifications of a transaction, and workflows share transactions.

## Fix

A transaction takes at most one intent that may notify. The driver foresees that by text: the statement's own, and that of every function, rule, default, check, policy and trigger's condition in the database.
If one of those notifies, so may every intent that writes, unless it uses only [plain tables](postgres-backlog.md). The search is repeated only when that code has changed.

Within one workflow, a call that would do nothing but repeat a notification fails, and the error names the safe ways. An irreversible tool sends each.
The equal notifications that one workflow's functions and triggers make are still merged, as in any transaction.

Code that is compiled, or that builds the word at run time, was not seen at first. The lane's session now has the server trace its notifications, with `trace_notify`. A shared transaction in which two intents have notified all the same is rolled back,
and from then on that session takes the database's code to notify.

## Tests

`TestPGEdgeEachWorkflowNotifies`, and `TestEdgesOfTheLane` for a trigger and a rule that are made while the lane runs, and for a command that is built at run time.
`TestAWorkflowNotifiesAsAnyTransactionDoes` shows that a listener hears the same from one workflow as from another program that makes its writes.

## Cost

One more statement in each shared transaction, which reads seven catalogs and so grows with the schema. In a database that notifies, each workflow that writes with a statement, or to a table that is not plain, costs a `COMMIT`, whether or not it is the one that notifies.

## The attempt to break it

One workflow that called `pg_notify` twice with one payload committed, and PostgreSQL would send one notification. No statement can prevent that within a transaction, so the second call now fails, which `TestPGEdgeWorkflowNotifiesTwice` shows.
A statement that also does other work is not refused, since its notification is usually a mere wake-up.

Notifications from a default, a check, a domain, a trigger's condition and a foreign key's action were still merged across workflows. Seven new cases in `TestEdgesOfTheLane` showed that, and it is fixed.

Those of one workflow's own triggers stay merged. A workflow's writes must be one SQL transaction to be atomic, and PostgreSQL sends one of a transaction's equal notifications, whoever makes it.
So the trigger does what it does for any other program that makes those writes together, and no write or call is dropped. A trigger that must be heard for each row puts the row's key in its payload.

With the wider search, `BenchmarkLane` with batches of 60 took 7,697 and 6,446 intents a second, against 7,704 and 6,963 before, in alternating runs on a crowded machine and a schema of a few tables.

A tester built notifications at run time under faults, and the counts matched.

## Who found it

A reviewer of delivery found it at 1ecd375.
