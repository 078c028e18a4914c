# async-standby-loses-half: with PostgreSQL's default replication, a failover drops a confirmed sale's rows

**Fixed.** A model that turned the documents' admissions into scripts found it. The money and the mail stood, and the stock was back.

**Cause.** Sluice confirmed a commit as soon as the primary had, although it would move to any host of its `url`.

**Fix.** A commit is confirmed once every listed host has flushed it, but for a rival and a superseded primary. `accept_lost_commits` turns that off. Our first version asked the hosts with the `url`'s own `target_session_attrs`, so `read-write` turned every standby away and all commits waited. The check from outside found that. See [proving a history](../proving-a-history.md).

**Test.** `TestByDefaultNothingIsConfirmedThatAStandbyLacks`.

**Cost.** Two more round trips and the standby's lag for each batch or statement, and three such waits for a joint batch. Commits stop while a listed standby is down. Standbys behind a single name cannot be seen.

**The attempt to break it,** by a model that had not written it. Twelve failovers under load lost nothing, and three hosts, PgBouncer, a restricted role and a failover after the upgrade all went on committing. Found a moved address and a rejoined standby that are not waited for, a hang without pg_control_system(), a status that hides the wait, and a row that spoils a restore.
