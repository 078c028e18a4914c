# renamed-database-hides-a-loss: after a service is renamed, a lost deposit is neither named nor replayed

**Fixed.** Found by a model that tested the operator's tools from outside.

Bob's deposit commits after the last dump. The operator renames the database's service, with the same `url` and tables, and `config apply` accepts that without a word. Cy's deposit commits, and the dump is restored. Only Cy's is parked as lost. `sluice replay` makes it, says that the lane is open, and Bob's is gone with nothing parked.

**Promise.** D14e and R3. The guide to services itself says to configure a database again "under any name".

**Cause.** The tail and the floors know a database only by its service's name. `auditor.mayLack` in `relay/audit.go` skips every entry of another name, and nothing audits a name that has left the configuration.

**Fix.** A history whose name has left the configuration passes to the service that has its `url`, even if that comes in a later file. That service must show the old floor too, is audited under both names, and is barred by either loss. It also inherits the newest timeline.
Nothing is rewritten, since the database's own rows keep the old name. Two changes are refused, because no history could follow them: a rename while the database is barred, and, unless it is forced, one that also changes the `url`.

The first idea was to refuse every rename. But a forced one would still have hidden the loss, and no wait makes it safe, since a dump can be of any age.

**The same mistake elsewhere.** A rename lifted the guard of a call that was given up. Once its service leaves the configuration, such an id is now kept from every service.
By reading, the rest that goes by a service's name is safe. Owed effects have the name among their terms, and the promises that a restore has lost are counted and parked again.

**Tests.** `TestARenamedDatabaseAnswersForItsEarlierCommits`, `TestAReplayFindsACommitFromBeforeARename`, `TestARenameThatAHistoryCannotFollowIsRefused`, `TestARenameDoesNotLiftTheGuardOfAGivenUpCall`, and the script `admitted/renamed-database-hides-a-loss.py`.
The second found that an idle database was not checked until its first commit under the new name.

**Cost.** Each transaction of a renamed database has up to two more queries for each former name. A replay stops at a commit from before the rename, as at any whose tools have changed, so a person makes its writes.
A database that is dropped, and later comes back with both another name and another `url`, counts as a new one.

**The attempt to break it,** by a model that had not written it. A rename at level 4, and a rename there and back with two restores, named every loss in order. Broken by a new database under the old name: reused-name-takes-a-databases-history.
