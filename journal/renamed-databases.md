# Which service answers for a database's history

The log and the database both keep a history under its service's name. When that name leaves the configuration, some other service must show the history's floor, and be barred by its loss.
Testers broke the first rule for that in [two](bugs/new-url-forgets-a-former-name.md) [ways](bugs/second-service-takes-a-renamed-history.md), and a reader found a third. It chose the heir anew at each change, from the url alone.

| option | verdict |
| --- | --- |
| the first service with the url, at each change | The first rule. A new url loses the history, and a second service steals it |
| the same, but the heir keeps it | It passes both scripts. But a service for reports that is there before the rename still gets the history, and keeps it for good |
| every service with the url answers for every history there | It would also cover a collection that moves between two services which both stay. But a bar, a replay and its order each belong to one service, and would all have to span several |
| **the service with the url that takes over the routes, which then keeps it** | Chosen. A route is a collection or a tool that writes, so its service is the one that could commit on top of a loss |

These were weighed by reasoning, and only the first and the last were built. `Tail.HeirsAtLevel5` ranks the claims. If the best is shared, the file is refused, and the operator renames in a step of its own.

## An id in the database

That rule was level 5's, and it was a guess with five ranks. Four bugs were in it. It could not see that two spellings lead to one database, or that a dropped name now leads to an empty one, which it barred for "lost" commits.

| option | verdict |
| --- | --- |
| refuse every rename | The least code, but users lose a feature |
| read the names from the database's own lane rows | It needs no new state, and works on old dumps. But a copy of a database shows the original's names for ever, and a database with only statements shows none |
| key the tail, the floors and the lanes' rows by the id | Then former names could go altogether. But every stored row, in the log and in users' databases, has the name, so both forms would stay |
| let a renamed service report its id when it first connects | It could commit before the log has heard, and so on top of a loss |
| **the gateway that applies a file asks for the ids, and the log compares them** | Chosen. The heir is known at the position at which the name changes |

The log learns an id only from a database that has shown its floor, so a wrong url or a restore cannot change it. A gateway writes the id only then, and so never into an empty database that awaits a dump.

An id is not enough by itself. A dump from before the id lacks it, so a service keeps its history whatever id it shows, and a rename that keeps its url counts too. And a copy has its original's id, so it is refused as a second service until that row is deleted.

**What it did not delete.** The estimate was 210 lines fewer. But the rows in a database still go by the names under which they were written, so `pgdriver/renamed.go` stays, and the old rule stays until level 5 goes. What went is the two-step rename.

**Cost.** Each gateway asks each database one more question a second. A change of a url waits up to 3 s for the new one.

**The attempt to break it,** by a model that had not written it. No id exists before a first commit, so a first file could give one database two services, and [the second read past a loss](bugs/second-address-reads-past-a-loss.md).
Chains of renames, a rename back, swapped urls and a reused name held, by reading.

## A database that comes back without its id

A service is dropped, its database is restored to before it had an id, and it comes back under another name. Sluice [took it for a new database](bugs/dropped-database-comes-back-as-new.md).

If the backup is from before Sluice first reached the database, and the url is new, no runtime can tell. In one history, `db` commits, is dropped, and its backup is loaded on a new server that is added as `main`.
In the other, `db` is dropped and keeps its commits, and the same backup seeds a second shop, `main`. The log, the file and every answer of `main` are the same. To bar the first is to bar every new database after any drop.

| option | verdict |
| --- | --- |
| the gateway reports the names in the database's lane rows, with its id | It covers only a backup from between the first commit and the id, which is about a second |
| an old url counts when it shows no id | It covers only a restore in place, and bars a new database at an old address |
| **ask the operator: while a history belongs to nobody, a database that shows no known id is refused** | Chosen. It covers both, and the case that no runtime can tell too, with no new state or question |

**Cost.** After any drop of a database that has committed, each new one needs `--park-unroutable`, once. A wrong word there is [a condition](../docs/conditions.md).
