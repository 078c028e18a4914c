# Every read of a booking shows its lock

## The problem

Ten scripts had two causes. A promise took a lock for granted where it had none: on an absent row, under a policy, on a document, and in a block whose error was caught.
And a bound was late where nothing kept it. So a closed customer got an order, or a booking stood while its order was parked.

A review of [promises](ending-promises.md) gave two rules, and checked PostgreSQL's part in them on versions 15 and 18:

- **Every read shows its lock.** Count the rows that `FOR SHARE` returns, and lock the table for any other. Only the user's word is exempt.
- **A bound is late only while a constraint keeps it.**

## An absent row

| option | verdict |
| --- | --- |
| insert a placeholder, and delete it in the same transaction | It would lock only that key. But it needs values for all columns, and fires the user's triggers |
| an advisory lock | Other programs do not take it |
| name the table only in the log | It orders Sluice's workflows, and no other program |
| lock the table only in the database | A locks the table of B's late write, and B that of A's. Both calls are accepted, and neither write can be made |
| treat it as a SQL read when forms are chosen | Any statement of the run then makes everything early, so an order that looks for a block would take turns on its stock |
| **name it, lock it, and make only that table's own writes early** | Chosen |

A lock that the log cannot have ordered is safe only if its promise never waits after the call. So the gateway then seals again with nothing late.
That is the case under a policy, of which only the database knows, and at level 6. Naming every table with row security instead would have ordered all tenants' writers behind each booking.

**A run often finds no order, and then inserts it with a statement.** Naming that table would send such orders singly. So the gateway leaves it out, until a database has been busy for that run.
The preparation then sees the row in its own transaction, and not in another session, which proves that it has inserted it.

The lock comes after the steps, since only they show whether it is needed. So the row is read again. My first draft compared that with the step's answer.
It would have gone round for ever if the run's own statement had inserted or deleted the row before the read. It now compares with what the intent found before its first step.

The review exempted only `sole_writer`. `own_keys` says just as much of an absent row, so it is the way round the lock.

## Who may change `held`

| option | verdict |
| --- | --- |
| Sluice sets a variable, and a trigger keeps the old value for all others | The review's. A gateway of 0.5.0 sets none, so during an upgrade it would hold nothing, and not notice. An operator could not clear the column after the pins are lost |
| always sum the pins | A scan of the pins for each row of each fold |
| refuse the update, after it | Every save of a whole row would fail beside steady bookings |
| correct it, after it | The user's triggers would run again, with the rights of whoever installed the guard |
| **before it, sum the pins unless the statement's text names them** | Chosen. Both releases' statements pass as they are. A wrong guess either way about Sluice's own statement gives the same sum |

## A minimum of 0

Holding one unit would keep it, but would refuse an account that has exactly 0. So it is early, unless the table has `CHECK (n >= 0)`.
A credit with `min = 0` had the same gap. Three of the driver's tests had used one for a plain credit, and so showed that.

## What it costs

An ordinary order gets its customer, inserts its lines with a statement, and takes from one popular row, with a call of 0.5 s. In two runs on four cores of a busy machine, 400 were offered at 34 and 37 a second, beside as many other workflows.
The last ended 0.5 s after the offers, which is its own call. The costs below are counted, and were not timed. Nor was the trigger, on a fold of many rows.

- A row that is absent, barred, or only checked takes up to four more round trips. An ordinary `get` of a row that exists takes none.
- Writers of an absent row's table wait for the call. `sluice why` names that table.
- Documents in PostgreSQL need prepared transactions for their reads.

## What is left

Without a deciding call, an absent row is still only checked at the commit. A foreign table that a caught block has read is neither counted nor locked.

## An attempt to break it

Another model played programs that were sound at 0.5.0 on both releases. Three had become worse:

- A booking [starved beside a table's writers](bugs/absent-get-starves-beside-writers.md). That is fixed.
- A deciding service that writes the absent row's table [waits for ever](bugs/absent-get-hangs-the-deciding-service.md). That is open.
- A credit with `min = 0` and no `CHECK` fell from the 20 a second that were offered to under 2. With `max_prepared_transactions = 0` no such booking got through, and the error does not name the `CHECK`. The changelog now has that step, after which they commit.

A rival that closed, blocked or emptied a customer during the call never missed an order, in [the loads](ending-promises.md#an-attempt-to-break-it). The trigger on `held` kept a logical subscriber's copy exact, and `release_promise` frees the right units beside it.
Policies, documents and autovacuum were not tried.
