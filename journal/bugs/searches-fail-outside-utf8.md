# searches-fail-outside-utf8: every search fails in a SQL_ASCII or LATIN1 database

**Fixed.** Found by a model that tested the core on PostgreSQL.

**How it showed.** `tools check` was content and puts worked, but each search failed.

**Cause,** by reading. `scanRequest` uses `chr(1114111)`.

**Fix.** The bound of a prefix uses the encoding's own last character. Other encodings order keys differently from the gateway, which lays a run's writes over the result, so `tools check` refuses those.

**Test.** The script `databases/searches_fail_outside_utf8.py`.

**Cost.** `tools check` objects to records in an encoding such as WIN1252, even if no workflow searches them.

**The attempt to break it,** by a model that had not written it. In LATIN1 and SQL_ASCII, searches with non-ASCII keys, prefixes and indexed values were right, and a search before a booking committed. A prefix outside LATIN1 fails with a clear error.
