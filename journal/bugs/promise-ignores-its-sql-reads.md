# promise-ignores-its-sql-reads: another program changes what a booking has read with SQL

**Fixed.** Found by a model that mended [promise-ignores-its-read-rows](promise-ignores-its-read-rows.md).

**How it showed.** The same story, with a SQL read in place of the `get`, still ends with a closed account that has an order.

**Cause,** by reading. The guard knows rows by their records. A SQL read or a search names none, and a database in which the promise reserves nothing has no second pass.

**Fix.** The guard keeps every table that the read has locked. See [what a promise rests on](../kept-promises.md#keeping-a-sql-read). A first guess was to let writers wait, which would have closed the account all the same.

**Test.** `TestWhatAPromiseHasReadBySQLIsKept`, and the script `admitted/promise-ignores-its-sql-reads.py`.

**Cost.** A first pass makes each SQL read twice more. Each such table has a trigger for every row, and other programs are refused all of it during the call. A read of a foreign table or a materialized view can no longer be promised.
A database where the promise reserves nothing was [mended later](promise-ignores-a-database-it-only-reads.md).

**The attempt to break it,** by a model that had not written it. UPDATE, MERGE, TRUNCATE and DROP of a read table and an insert into a searched one were refused, and databases prepared by 0.3.0 were told the remedy before any call. But a committed irreversible statement now starves (committed-statement-starves-behind-readers), and a row with an escaped U+0000 in json cannot be updated (guard-refuses-a-row-with-odd-json).
