# What was read outlasts what is written

A workflow reads an open account in one database, and puts an order in another. A second program closes the account, and then deletes its orders.
In one database the read's lock makes that program wait, so it finds the order. In two, the lock ended with the first commit, and [the order came last](bugs/joint-commit-frees-its-read-early.md).
A promise's guard [opened early](bugs/written-databases-guard-opens-early.md) in the same way. A script showed each, with no fault and 50 ms to one database.

## A plain commit

| option | verdict |
| --- | --- |
| the database that was read commits last | Free for one such database. But no order serves a workflow that reads a customer in one and a product in the other, and writes in both. Coordinators would also alternate, and lanes take turns |
| refuse that workflow | It is an ordinary one |
| keep a second session's locks until the end | It needs no setting. But the locks die with the relay, just when the order stays prepared for seconds |
| **a prepared transaction holds the locks, and ends last** | Chosen: `pgdriver/jointreads.go` |

The lock holder is made after the verdicts are known, so a batch that overwrites all it reads sends nothing more. It shares the rows that the batch's own transaction has locked, so it waits for nobody.
It cannot share a row that the batch writes. So a batch ends before an intent that writes what an earlier one has only read, or the reverse. If a trigger hides such a write, `SKIP LOCKED` shows it, and the intents go one at a time.

It writes nothing, so it needs no vote and no decision. If its relay dies, any gateway's sweep fences the lane, finishes the subordinates that have its token, and rolls it back. Its rows stay locked for two or three seconds then.
Its name has another prefix, so a gateway of 0.4.0 ignores it, and it needs no protocol level.

**It does not cover** a row that the workflow also writes: a commit must free that, and one database commits first. Nor an absent row or a SQL read, which have no lock in one database either.

## A promise

| option | verdict |
| --- | --- |
| a third pass ends the entries | The epoch comes from the second pass's verdict, so the log would need a new stage, a level and a model |
| the lock holder deletes the entries | The second pass must end its own first, or the guard refuses its writes |
| the lock holder takes an advisory lock for each entry, which the guard's triggers test | Every other program's write pays, and a second pass does not know whether its promise has read anything |
| **choose the coordinator, and refuse where none will do** | Chosen, since prepared transactions are meant to replace the guard's part in reads |

So a booking that only reads rows in both of two written databases is refused before its call. No shared workload has one. It replaces the rank `onlyKept`, which was the case of one written database.
A check on held units counts as a read, since its units are let go with the commit too.
