# second-address-reads-past-a-loss: a workflow commits on a row that lacks a commit

**Fixed.** Found by a model that read the code.

A first file has `db`, and `reports` at another address of that database. An add of 5 commits through `db`, and a restore loses it. `db` is barred, but a workflow reads 0 through `reports`, and mails.

**Cause.** Only the urls and the stored ids were compared. A new database has no id, and a service that only reads never reports one.

**Fix.** Before a first file, a new url and the end of an upgrade, the gateway asks each database for its server's start and its name (`checkDatabasesDiffer` in `node/catalog.go`).
An address can come to lead elsewhere after that. So each gateway also compares a database with the ids of the other services before it uses it, and treats it as down while one matches (`checkUnshared` in `relay/ids.go`).
If both have committed, both have the id and both stop, until the file drops one. A copy stops too, as it would be refused in a file.

The test's first form still read past the loss in 1 run of 28. Two gateways can give an id at once, and the log may keep the one that does not count until the next round, or for as long as a bar lasts. With a pause of 0.2 s in that transaction, the first two runs failed so. They now take turns under a lock (`TestTwoWhoGiveAnIDAtOnceGiveOne`).

**Cost.** With one database, none. With several, each gateway asks one question for each pair and version of the file, and a request looks up the answers.

**Test.** `TestTwoAddressesOfOneDatabaseAreRefusedBeforeAnyCommit`, `TestAFileIsNotTakenUntilItsDatabasesHaveBeenCompared`, and `TestAnAddressThatComesToLeadToAnothersDatabaseReadsPastNoLoss`.

## An address that is silent when its file is taken

The first fix let a silent address pass, and relied on the ids. That left three ways past a loss: a restore to before the id, a loss within seconds of the first commit, and a write with no read in a commit that another database coordinates.

| option | verdict |
| --- | --- |
| close each: keep matches in the log, give the id before the first commit, and have the driver hold back such a participant | Three mechanisms, and the first still cannot judge while an address is silent |
| take the file, and keep in the log which pairs have been compared | A new row and command. The service is of no use until then anyway |
| **take no file until all its databases have answered at once** | Chosen. The stored file is itself the proof, so nothing new is stored |

A new cluster waits for its databases, and says so each second. `config apply` and `upgrade finish` refuse, and name the silent service.
A restart needs no database. During another database's outage, a service can still be renamed, or moved to a url that shows its own id.
The servers are asked twice, since one that restarts between two answers shows two starts.

**Cost.** A database cannot be added while another is down. Nor can one that has never committed be moved then.
