# full-standby-stops-every-commit: commits stop while a sound standby has no free connection

**Open.** Found by a model that tried to break the fixes of lost commits from outside.

Reports take every connection of a listed standby, and more of them keep trying. The standby has all of the log, and the gateway has a working connection to it. Within two seconds nothing commits, for as long as the reports go on, and the status says that the host "does not answer".

**Promise.** The guide to services has commits wait only while a standby "is down, lags or still follows the old primary".

**Cause.** `host.redial` in `pgdriver/standbys.go`, from [standby-behind-a-moved-name-is-not-awaited](standby-behind-a-moved-name-is-not-awaited.md), drops the working connection even if the new one is refused. A report then takes its slot. By reading, a changed password or an outage of DNS does the same.
It is a regression: 341ee262 goes on committing, and 0.3.0 waits for no standby.

**Proposed rule.** Keep the old connection if the new one has reached the same address and was refused there, as with 53300.
