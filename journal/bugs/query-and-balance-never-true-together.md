# query-and-balance-never-true-together: a workflow can commit having seen money both in a query's result and in a ledger's account

**Fixed.** It is what remains of [row-and-balance-never-true-together](row-and-balance-never-true-together.md), and was found by the model that fixed that.

The story is the same, but the run reads the row by SQL or by a search. By reading, it also goes for a missing row that is inserted and deleted while the ledger answers, and for a store over HTTP.

**Cause.** None of those has a version. To repeat the query around the ledger's answer would only shorten the time in which the money can move.
A serial order still exists, as [an earlier entry](changed-back-by-another-program.md) shows, though it is not the other program's own.

**Fix.** The other side has a version. The gateway loads the balance, makes those reads again, and loads the balance again. If the account's version is the same and the reads give the run's answers, all were true at one moment. See `gateway/run/versionless.go`.
Otherwise they count as unsteady, as a row does: the commit asks again, and then the seal is sent back.

| option | why, or why not |
| --- | --- |
| repeat the query before and after the ledger's answer | money that moves and comes back in between is missed |
| lock the query's tables while the ledger answers | it proves the same, but stops every writer of those tables, Sluice's lane too, for up to 2 s |
| each query by itself between two loads | the first prototype. With two queries, each can be true beside the balance while the other is not: 100, 100 and 100 of a total of 200 |
| **one snapshot for each database between two loads** | two more requests for each load of a balance beside such a read. Other runs pay nothing |

**A busy account** may have an entry between the two loads. The second then becomes the first, up to four times, and a stale seal claims the account so that other workflows' entries pause. If another program's entries never leave a gap of one request, the run aborts after 16 seals. Its error names two ways that need no gap: to get the row as a record, and to debit without reading.

**What remains** is out of reach. Two servers that both lack versions never show their states at one instant, so reads of two databases are each proved true beside the balance, and beside each other at the commit, but not all three at once.

**Tests.** `TestNoRunCommitsOnMoneyThatItSawBothInAQueryAndInAnAccount`, `TestARunIsRepairedToTheQueryThatWasTrueWithItsBalance` and `TestNoRunCommitsOnABalanceAndOnTheLackOfItsDebt`.

**The attempt to break it,** by a reader who had not written it, found nothing. Eleven runs mixed queries and missing rows with the run's own statements and puts. Each ended alike with no balance, with one first and with one last.
Eight workflows then kept debiting an account whose ledger took 50 to 250 ms. A query with a `get` of that account committed after 3.8 s and three repairs, against 0.4 s without the query. With a `check` it took 2.3 s, and with a debit too 3.8 s. Each was run once.
