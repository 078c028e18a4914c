# The notifications of several workflows were merged

## How it showed

Three workflows committed `pg_notify` with one payload, and one notification came.

## Cause

PostgreSQL merges the equal notifications of a transaction, and workflows share transactions.

## Fix

A transaction takes at most one intent that may notify. The server does not say who has notified, so the driver goes by text: the statement's own, and that of every function and rule in the database.
If one of those has the word, every intent that runs the user's code may notify, which covers triggers. The search is repeated only when the functions or rules have changed.

Within one workflow, a call that would do nothing but repeat a notification fails, and the error names the safe ways. An irreversible tool sends each.
The equal notifications that one workflow's functions and triggers make are still merged, as in any transaction. Code that is compiled, or that builds the word at run time, is not seen.

## Tests

`TestPGEdgeEachWorkflowNotifies`, and `TestEdgesOfTheLane` for a trigger and a rule that are made while the lane runs.

## Cost

One more small statement in each shared transaction. In a database that notifies, each workflow with a statement, a delete or a trigger costs a `COMMIT`, whether or not it is the one that notifies.

## The attempt to break it

One workflow that called `pg_notify` twice with one payload committed, and PostgreSQL would send one notification. No statement can prevent that within a transaction, so the second call now fails, which `TestPGEdgeWorkflowNotifiesTwice` shows.
A statement that also does other work is not refused, since its notification is usually a mere wake-up. By reading, a notification from a default, a check or a foreign key's action on update can still be merged with another workflow's.
