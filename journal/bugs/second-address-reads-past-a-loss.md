# second-address-reads-past-a-loss: a workflow commits on a row that lacks a commit

**Fixed,** but for [what is left](#what-is-left). Found by a model that read the code.

A first file has `db`, and `reports` at another address of that database. An add of 5 commits through `db`, and a restore loses it. `db` is barred, but a workflow reads 0 through `reports`, and mails.

**Cause.** Only the urls and the stored ids were compared. A new database has no id, and a service that only reads never reports one.

**Fix.** Before a first file, a new url and the end of an upgrade, the gateway asks each database for its server's start and its name (`checkDatabasesDiffer` in `node/catalog.go`).
To refuse a silent one would keep a cluster from starting, or from changing another url, during an outage. So each gateway also compares a database with the ids of the other services before it uses it, and treats it as down while one matches (`checkUnshared` in `relay/ids.go`).
If both have committed, both have the id and both stop, until the file drops one. A copy stops too, as it would be refused in a file.

The test's first form still read past the loss in 1 run of 28. Two gateways can give an id at once, and the log may keep the one that does not count until the next round, or for as long as a bar lasts. With a pause of 0.2 s in that transaction, the first two runs failed so. They now take turns under a lock (`TestTwoWhoGiveAnIDAtOnceGiveOne`).

**Cost.** With one database, none. With several, each gateway asks one question for each pair and version of the file, and a request looks up the answers.

**Test.** `TestTwoAddressesOfOneDatabaseAreRefusedBeforeAnyCommit`, and `TestASecondAddressThatWasDownAtFirstReadsPastNoLoss`.

## What is left

These are [conditions](../../docs/conditions.md), and each needs an address that was silent when its file was taken.

| case | how it could be closed |
| --- | --- |
| A restore to before the id, which a gateway has not yet compared. It remembers a match only until it restarts or takes another file | Compare the servers' starts whenever both answer, and keep the result in the log. While the first address is silent, nothing can: a database from before the first commit and an unrelated one show the same tables, so the second service would have to wait |
| A loss within seconds of the first commit. The log has no id yet, and takes none while the database is barred | Give the id before the first commit |
| A write with no read, in a commit that another database coordinates. Only a lane's own database is compared, since to hold back the batch would stop the other too | Have the driver treat such a participant as down |
