# function-misses-a-replaced-row: an UPDATE inside a function changes nothing

**Fixed,** but for [dynamic SQL](dynamic-sql-misses-a-replaced-row.md). Found by the model that fixed [statement-misses-a-replaced-row](statement-misses-a-replaced-row.md).

A statement called a function that updates a row, while another program deleted that row and inserted it again. The workflow committed, and the row was unchanged.
The same went for a trigger, a `MERGE`, a view, and a volatile condition.

**Cause.** The rows were locked first only if the statement's own text showed them.

**Fix.** Such a write stands only with one of three proofs, which `pgdriver/hiddentargets.go` tries in turn.

1. No transaction on the server has ended while it ran.
2. A cursor from before the write shows that nobody else has deleted one of its possible rows. Those are the rows with the key that its code takes from the call, or else all of a table of up to 8 MiB.
3. After 20 ms without either, it is made again under a lock on those tables.

| other rule | why not |
| --- | --- |
| `REPEATABLE READ`, which reports the concurrent delete | Weighed only. A function that takes an advisory lock and then counts rows would count those from before its wait, and commit wrongly |
| run it twice, and compare the counts of written rows | Weighed only. Both runs can miss |
| lock the rows with that key first | Weighed only. It would change the order of a function's locks, and take some in branches that do not run |
| the three proofs without keys | Built first. On a busy server, every counter's trigger on a large table would have locked that table |

**Test.** `TestAFunctionMissesNoRowThatIsDeletedAndInsertedAgain`, `TestATriggerMissesNoReplacedRowOfALargeAndBusyTable` and `TestAFunctionLocksNoTableWhileOthersOnlyUpdateIt`.

**Cost.** Batches of 50 puts whose trigger updates a row by its key, on three crowded cores, in three alternating runs:

| the server | before, for each workflow | after |
| --- | --- | --- |
| is otherwise idle | 255 to 264 µs | 280 to 348 µs |
| commits 2,000 to 3,800 other transactions a second | 282 to 371 µs | 780 to 1,011 µs |

A write that is made again draws its sequences again. Where no key is known and the table is large or has row security, a busy server's other writers can wait for the lock, and the commit waits for their open transactions.
Each statement, and each table with triggers, is described every 5 s. A trigger that only inserts costs nothing else.

**A wrong guess.** The first try broke a test of an audit trigger's cost, and that was taken for the price of the proofs. It came from describing a table's inserts apart from its updates.

**The attempt to break it,** by a model that had not written it. Ran triggers, functions, a view, a MERGE and partitions beside another program's commits, and all gave the results of e5696c85. A trigger with the string 'create' in its body locked its table, and waited for another row's writer.
