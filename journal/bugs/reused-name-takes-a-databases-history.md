# reused-name-takes-a-databases-history: a new database under a former name is barred, and takes the renamed one's history

**Fixed.** Found by a model that tried to break the fixes of lost commits from outside.

The service `a` is renamed `ledger`. A later file adds another database, with another `url` and other tools, as `a`. `config apply` accepts it. The new database is barred at once, and the ledger's earlier commits are parked as lost although it has them.
The operator gives those up. When a dump of the ledger is restored, only the commit from after the rename is named. The replay reports success, and Bob's deposit is gone.

**Promise.** D14e. The guide to operations says that after a rename Sluice "still notices if it loses commits from before".

**Cause.** `Tail.FollowRenames` in `txn/losses/renamed.go` clears `RenamedTo` whenever the old name is in the configuration, whatever its `url`. This is what remains of [renamed-database-hides-a-loss](renamed-database-hides-a-loss.md). One file that makes both changes shows it too.

**Fix.** Such a file is refused, even if it is forced, and the error says to use another name. The database's own rows have the old name, so no history could be told apart.

**Test.** `TestARenameThatAHistoryCannotFollowIsRefused`, and the script of this name.

**Cost.** A former name cannot be used again while its database is in the configuration.

**The attempt to break it,** by a model that had not written it. Changed the url after a rename, and added a second service with the same url. Both break the following of renames: [new-url-forgets-a-former-name](new-url-forgets-a-former-name.md) and [second-service-takes-a-renamed-history](second-service-takes-a-renamed-history.md).
