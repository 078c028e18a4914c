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

### What it costs

No shape of `real-day.toml`, or of any other shared workload on two databases, reads a row that it does not write. Such a batch has its four round trips as before.
Looking for those rows takes 70 to 125 ns for an intent of eight steps, twice, and allocates nothing.

`BenchmarkJointLane` folds 25 of that day's commonest workflows in each batch. These are intents a second, on four cores of a busy host, with PostgreSQL 15 and `fsync`. The builds took turns.

| | without the rule | with it | with it, and each intent also checks a row that it does not write |
| --- | --- | --- | --- |
| in this order | 4,849, 5,102, 4,706 | 4,752, 4,968, 4,468 | 3,540, 3,825, 3,648 |
| the first two swapped | 4,565, 4,500, 4,450 | 4,503, 4,528, 4,528 | |

The first row looked like a cost of 3%, which 5 µs in a batch of 5 ms cannot explain, and the second shows none. A batch that needs a lock holder takes two more round trips and two more syncs, or about 1.5 ms here.
A popular row that some workflows only check and others write cuts batches short. That was not timed.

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

## The attempt to break it

Reading found [three flaws](bugs/joint-commit-frees-its-read-early.md), and each showed in a test. Their fixes have two costs. A row that a policy hides from every lock sends its batch through one intent at a time.
And a holder whose coordinator has lost the lane's rows now waits for an operator, as a subordinate does.

Faults found nothing:

- The relay died at each message of a batch, alone or with a crash of either server, in 394 trials. Another program took the row as soon as it could, and no write came after that. CI keeps the trials without a crash, and a promotion of each server's standby.
- Twelve workers ordered for accounts that another program kept closing, on real processes. Each gateway was killed and paused, and each database was killed and failed over.
  None of 3,940 orders came after its account had closed, none was lost or half-done, and nothing stayed prepared. The sweep ended six holders. With 0.4.0 and three of those faults, 16 of 2,475 came late.

A restore that meets a leftover holder [waits until it is cancelled](bugs/restore-waits-for-a-leftover.md), as it does for a subordinate. A whole restore was not played beside one.
Neither Spin nor the simulator models a holder.
