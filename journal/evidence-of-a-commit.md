# Evidence of a commit

## The problem

To save a round trip, [asking standbys](asking-standbys.md) read the log's end behind each commit, and kept it in the session. A later step took it from there.
That was right only while the same session did both. A waiter's did not, so [a commit was confirmed by the position of the batch before](bugs/locked-row-skips-the-standby.md). A reader had checked for just this, and found no such path.

## The options

| option | verdict |
| --- | --- |
| wait on the waiter's session | It mends the case. That session is also another goroutine's by then |
| always read the end anew | Right, and simple. It brings back the round trips that took a joint batch from 12 to 20 ms on links of 1 ms |
| wait inside the function that commits | The next batch could not take its turn until the standbys had answered |
| **the commit gives its position, and the wait takes nothing else** | Chosen. It costs no round trip |

A position that no commit has filled in fails the wait, even with no standby. So a new path that forgets it fails its first test.
The lane's inner functions return their verdicts inside a function that waits first, so the compiler lets none be answered sooner.

Whoever takes over another's prepared transaction has no commit of its own, and a commit that writes nothing waits for no synchronous standby. It therefore inserts and deletes a row of `sluice_calls`.
`pg_logical_emit_message` would leave no dead row, but the user's change feed would show it.
Our first form did that for the ending of subordinates too. Those write anyway, and a test showed that they must need no table but `sluice_progress`.

## What a run may see

A primary shows a commit before an asynchronous standby has it, so [a run could act on a write that a failover took back](bugs/run-sees-a-write-that-aborts.md).

| option | verdict |
| --- | --- |
| a load waits for the verdict of any intent that writes its row | Not built. It costs a round of consensus, ends the overlap at a popular row, and misses SQL reads and what triggers write |
| every read waits until the standbys have the log's end | Not built. Other programs' writes would keep a database that Sluice only reads from being read while its standby is down |
| **a read waits only if the lanes' rows have moved since an earlier look that the standbys have** | Chosen. A plain load looks in its own round trip. Other reads take one more |
| also let a row pass whose `xmin` is old | Not built. It would spare cold rows, but neither a popular row nor an absent one |

While a listed standby is down and one commit waits for it, all of that database's reads wait too. Their workflows could not have committed, but a snapshot could have.
A standby that the url does not list is synchronous, so its primary shows nothing early, unless somebody cancels that wait.

## What it costs

A popular row's successor used to read its predecessor's value from the primary at once. It now also asks the standby.
0693ddee and the new build ran in turn, for 24 s, on PostgreSQL 18 and four cores of a crowded machine. No run had a violation. We did not record the time that the host withheld.
**The new build also has other work since that release,** so these show that it is no slower overall, and not what this change costs by itself. Times are ms of added wait.

`popular-rows-apart.toml` with `standbys = true`, on links of 3 ms, with seeds 1 to 3. Its two manifests are asked for more overwrites than either build can make.

| median | 0693ddee | new |
| --- | --- | --- |
| all workflows | 229, 799, 237 | 223, 229, 207 |
| their first run's calls | 51, 43, 53 | 58, 57, 54 |
| an overwrite of the hot row | 2,424, 8,737, 3,869 | 1,852, 2,762, 2,271 |
| an overwrite of a manifest | 18,652, 20,550, 14,238 | 6,499, 10,221, 5,276 |

So the calls took 1 to 14 ms more, and we saw no loss at the popular rows.

`real-day.toml` at a tenth of its rate ran only once each way, which cannot tell a difference from the machine's noise.

| median and p99 | 0693ddee | new |
| --- | --- | --- |
| no standbys | 83, 453 | 80, 207 |
| standbys | 148, 359 | 106, 235 |

## What stays

A role cannot tell the [dead stream of a standby that has returned](bugs/dead-stream-counts-as-a-standby.md) from an unlisted standby that lags.
We could remember which streams were the listed standbys'. But the one stream that we would then pass over may be an unlisted standby's, from which the listed one had streamed until then. That risks a commit to save a minute, so we did not build it.
