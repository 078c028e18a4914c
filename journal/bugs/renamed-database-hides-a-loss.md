# renamed-database-hides-a-loss: after a service is renamed, a lost deposit is neither named nor replayed

**Open.** Found by a model that tested the operator's tools from outside.

Bob's deposit commits after the last dump. The operator renames the database's service, with the same `url` and tables, and `config apply` accepts that without a word. Cy's deposit commits, and the dump is restored. Only Cy's is parked as lost. `sluice replay` makes it, says that the lane is open, and Bob's is gone with nothing parked.

**Promise.** D14e and R3. The guide to services itself says to configure a database again "under any name".

**Cause.** The tail and the floors know a database only by its service's name. `auditor.mayLack` in `relay/audit.go` skips every entry of another name, and nothing audits a name that has left the configuration.

**Proposed rule.** An audit also covers the entries of services that have left the configuration, if the database has a row of their lanes. Or `config apply` refuses to drop or rename a database while the tail has its commits, unless it is forced.

**Test.** The script `admitted/renamed-database-hides-a-loss.py` is expected to fail.
