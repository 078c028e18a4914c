# promise-ignores-its-sql-reads: another program changes what a booking has read with SQL

**Open.** Found by a model that mended [promise-ignores-its-read-rows](promise-ignores-its-read-rows.md).

**How it showed.** The same story, with a SQL read in place of the `get`, still ends with a closed account that has an order.

**Cause,** by reading. The guard knows rows by their records. A SQL read or a search names none, and a database in which the promise reserves nothing has no second pass.

**What is left to try.** No fix has been tried. The guard could keep whole tables for such a read.

**Test.** The script `admitted/promise-ignores-its-sql-reads.py`, which CI expects to fail.
