# serializable-default-stops-commits: a SERIALIZABLE default stops all commits

**Fixed.** Found at 0693ddee by a model that checked what the code assumes against PostgreSQL's and SQLAlchemy's sources.

**How it showed.** A healthy listed standby "does not answer as a standby". The configuration's check passes.

**Cause.** The connections on which hosts are asked had the database's defaults, and a standby refuses every query at SERIALIZABLE.

**Fix.** They first set READ COMMITTED. That takes a `SET`, since the standby also refuses the `SELECT set_config` by which other sessions get their settings.

**Test.** `TestAStandbyAnswersUnderASerializableDefault`. The slow story `slow/assumptions/serializable_default_stops_commits.py`.

**Cost.** One round trip for each such connection.

**The attempt to break it,** by a model that had not written it. It read the change and found no gap. Its script passes, and it tried no further case.
