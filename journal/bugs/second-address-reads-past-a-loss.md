# second-address-reads-past-a-loss: a workflow commits on a row that lacks a commit

**Fixed,** unless an address is down when its file is taken. Found by a model that read the code.

A first file has `db`, and `reports` at another address of that database. An add of 5 commits through `db`, and a restore loses it. `db` is barred, but a workflow reads 0 through `reports`, and mails.

**Cause.** Only the urls and the stored ids were compared. A new database has no id, and a service that only reads never reports one.

**Fix.** Before a first file, a new url and the end of an upgrade, the gateway asks each database for its server's start and its name (`checkDatabasesDiffer` in `node/catalog.go`).
To refuse a silent one would keep a cluster from starting, or from changing another url, during an outage. So that case is [a condition](../../docs/conditions.md). To bar every service with the id would also bar a copy of the database.

**Test.** `TestTwoAddressesOfOneDatabaseAreRefusedBeforeAnyCommit`.
