# Losing a deadlock for ever

## The problem

`sluice sim --seed 585077320448` did not settle, one of 70,000 fresh seeds. Two dozen workflows each post on one account and then look at it with an opaque read, and all need a person's yes.

**The wrong guess** was that they met their deadlines in the queue, since no open try was older than 3 s. The count of aborts said otherwise: 798 of 885 were `DEADLOCK`. Three
workflows lost 73 to 77 in a row, and never got as far as a question. Given 20 minutes instead of two, it still did not settle. The Go SDK gives up after five tries.

Entries commute, so a whole wave gets in. Each look then waits for all the other entries, one try survives, and the rest are undone. The loser was the youngest *try*, and a retry is always young.

## The options

That seed's plan was run with 60 other draws of the dice, for its two minutes each.

| a try whose id has just lost a deadlock | deadlocks | times that an id lost 20 in a row | calls undone |
| --- | --- | --- | --- |
| is a newcomer, as before | 39,948 | 572 | 90,837 |
| keeps its age | 35,751 | 467 | 80,902 |
| and has the resource as its scope | 39,834 | 518 | 84,987 |
| and claims a look at it, after two losses | 8,604 | 1 | 36,622 |
| **and claims a look at it, after one** | **5,793** | **1** | **30,787** |

Age alone is the textbook answer, and it ends starvation but not the waste: the queue is then fair, and each wave still has one winner. A scope does nothing, because it does not keep entries out.
A claim on a look does, so the retries stand in line *before* they hold anything. It is what `SELECT ... FOR UPDATE` does for a lock upgrade. `txn/deadlock.go` has it.

**The price.** That claim lasts until the try is decided, like a scope, though nobody declared it. So after a deadlock on a busy account, entries wait for one workflow. The look that caused the deadlock
had the same power already. The age and the claim are lost by any other ending, so a workflow that keeps failing for reasons of its own does not keep the head of the queue.

## A second way to starve

With more claims about, some entries waited for 116 s. An entry that waited behind a look took no ticket, so it was younger than every look that came later. It now takes one.
The scripts are `deadlock_is_not_lost_twice` and `posting_behind_overlapping_looks`.

## That seed still fails

It now settles, but 153 s into the run (134 s at 49db5b4), and the limit is two minutes after its 2 s of faults. The limit was left as it is. Every turn on the account takes over a second, most questions expire
unanswered, and three in ten workflows are never answered at all and ask again at once. They get their fair turns too. With other dice the plan took 116 to 666 s before (40 runs), and takes 72 to 204 s now (60).

Two more rules were tried, and were not worth their code. With the median at 135 s, a retry that also queues before it looks gave 132, and sparing a try that has its yes gave 128. Both together gave 113.
