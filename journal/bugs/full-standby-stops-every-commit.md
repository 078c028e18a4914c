# full-standby-stops-every-commit: commits stop while a sound standby has no free connection

**Fixed.** Found by a model that tried to break the fixes of lost commits from outside.

Reports take every connection of a listed standby, and more of them keep trying. The standby has all of the log, and the gateway has a working connection to it. Within two seconds nothing commits, for as long as the reports go on, and the status says that the host "does not answer".

**Promise.** The guide to services has commits wait only while a standby "is down, lags or still follows the old primary".

**Cause.** `host.redial` in `pgdriver/standbys.go`, from [standby-behind-a-moved-name-is-not-awaited](standby-behind-a-moved-name-is-not-awaited.md), drops the working connection even if the new one is refused. A report then takes its slot. By reading, a changed password or an outage of DNS does the same.
It is a regression: 341ee262 goes on committing, and 0.3.0 waits for no standby.

**Fix.** `redial`, now in `pgdriver/redial.go`, keeps the old connection if the same address is full or refuses the role's login, or if the name does not resolve.
Keeping it after every failure would be simpler, but a proxy that has moved to a dead standby would then go unnoticed.

**Test.** `TestAStandbyThatAdmitsNobodyNewStillConfirmsCommits`, and the script `databases/full_standby_stops_every_commit.py`. No test has an outage of DNS, or a full PgBouncer.

**Cost.** If a proxy moves to a full standby and keeps its old connections, the gateway notices only once it gets a connection there. A gateway that starts while a standby is full still waits for one.

**The attempt to break it,** by a model that had not written it. Commits went on while the role was NOLOGIN, over its connection limit, rejected by the standby's pg_hba.conf or asked for a password there, and waited once that standby stopped replicating. Nothing found; DNS and PgBouncer were not tried.
