# old-snapshot-skews-beside-any-writer: a program above READ COMMITTED closes an account that has just got an order

**A condition.** It is that program's own write skew. The guard of 0.4.0 hid some of its cases.

The program begins, locks an account `FOR UPDATE`, and closes it if it has no orders. A writer has read the account `FOR SHARE`, and inserts an order. The program's snapshot is older than that commit.
PostgreSQL raises no serialization failure, since the account was only locked. The script of this name gave these results on PostgreSQL 15, the same at REPEATABLE READ and at SERIALIZABLE.

| the writer | the program waits for the lock | it comes just after the commit | it locks the orders first |
| --- | --- | --- | --- |
| a plain transaction, with no Sluice | skew | skew | right |
| an ordinary commit, in 0.4.0 and now | skew | skew | right |
| a promise of 0.4.0 | refused | skew | right |
| a promise now | skew | skew | right |

So 0.4.0 never made that program safe, and a promise is now what any open transaction is. The window has grown by the length of the call.
The safe way is the one in PostgreSQL's manual, "Enforcing Consistency with Explicit Blocking Locks": above READ COMMITTED, take the table's lock before the first query.

## What a runtime could do

The program's read is the stale one, and the writer never learns of it. PostgreSQL fails the program in only two cases.

| option | why not |
| --- | --- |
| write each row that was read, which fails the program at both levels | It fires the user's triggers for a change that nobody made. Readers of one price could not share it. Every bulk job above READ COMMITTED would fail under steady bookings. A SQL read may have no row to write |
| be SERIALIZABLE too | It does nothing at REPEATABLE READ, or across two databases, and the lane would have to be so too. It cut the ordinary shop [from 95 orders a second to 3](../prepared-promises.md#the-options) |
| cancel whoever waits with an old snapshot | No view shows another session's isolation level, and the second column stays |
| a trigger on each table that is read, as in 0.4.0 | The second column stays, and it took a bulk update [from 0.06 s to over 60](bulk-write-at-repeatable-read.md) |

**Tests.** That script. The two that share `admitted/_closing.py` run the safe way at all three levels.
