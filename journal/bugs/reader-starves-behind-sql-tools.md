# reader-starves-behind-sql-tools: a reader of a popular row never commits

**Open.** Found by a model that tested the core on PostgreSQL.

**How it showed.** Other workflows changed the row through a statement. All five attempts of its reader aborted, and blamed another program.

**Cause,** by reading. The repair claims the record, which a statement's seal does not name.

**What is left to try.** No fix has been tried. After some stale verdicts, a repair could claim the tables that seals now name.

**Test.** The script `databases/reader_starves_behind_sql_tools.py`, which CI expects to fail.
