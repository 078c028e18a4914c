# searches-fail-outside-utf8: every search fails in a SQL_ASCII or LATIN1 database

**Open.** Found by a model that tested the core on PostgreSQL.

**How it showed.** `tools check` was content and puts worked, but each search failed.

**Cause,** by reading. `scanRequest` uses `chr(1114111)`.

**What is left to try.** No fix has been tried. `tools check` could refuse the encoding.

**Test.** The script `databases/searches_fail_outside_utf8.py`, which CI expects to fail.
