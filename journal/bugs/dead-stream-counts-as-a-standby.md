# dead-stream-counts-as-a-standby: a dead stream counts as a standby

**Open.** Found at 0693ddee by a model that checked what the code assumes against PostgreSQL's and SQLAlchemy's sources.

**How it showed.** A listed standby vanishes and streams again. Commits wait another minute, and the status blames an unlisted standby.
This costs only time.

**Cause.** unlisted.go counts every walsender.
See, in PostgreSQL's source, `wal_sender_timeout` in doc/src/sgml/config.sgml.

**A fix to try.** Name this cause in the status, and advise a shorter time-out.

**Test.** The slow story `slow/assumptions/dead_stream_counts_as_a_standby.py`.
