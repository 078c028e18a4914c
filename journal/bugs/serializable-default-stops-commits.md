# serializable-default-stops-commits: a SERIALIZABLE default stops all commits

**Open.** Found at 0693ddee by a model that checked what the code assumes against PostgreSQL's and SQLAlchemy's sources.

**How it showed.** A healthy listed standby "does not answer as a standby". The configuration's check passes.

**Cause.** `newPrimary` in primary.go drops `AfterConnect`, so hosts.go asks with the database's defaults.
See, in PostgreSQL's source, src/backend/storage/lmgr/predicate.c refuses that level on a standby.

**A fix to try.** Give every connection the driver's settings, and show a host's error.

**Test.** The slow story `slow/assumptions/serializable_default_stops_commits.py`.
