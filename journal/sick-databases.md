# A database that is dead, full or being restored stops as little as it can

Trials of 0.4.0 found three ordinary events that stopped far more than they had to. All figures here are from four cores of a crowded host, with PostgreSQL 18.

## A dead database

An order asked to commit two seconds after the ledger had died. The inventory turned it away, so nothing was in doubt. Sealed again, it entered the ledger's empty lane, and the inventory committed nothing until the ledger was back.

| option | verdict |
| --- | --- |
| never choose a coordinator that another lane awaits | It mends the script. But an order may have only one possible coordinator, and the dead lane is the favourite if it was needed last |
| **a lane whose database is known not to answer takes no intent that would hold up one more database** | Chosen (`intents/ailing.go`). A lane that already holds up the same databases loses nothing, so an overloaded lane keeps its order |
| **each gateway's proof, once a second, has the lane probe a database that fails it** | Chosen too. An idle database's death is then known within about a second, and `sluice status` says so |
| probe before each joint intent of an idle lane | A round trip on every commit of a quiet shop |
| the relay hands back intents that it has never sent | It would close that last second. It needs a new promise from every path of the driver, and reuses numbers. Not built |

**What is left:** a joint seal that enters a dead coordinator's lane within that second still stops the other database.

### `ledger-dead.toml` commits nothing

At a scale of 0.08 the kill left 18 verdicts held behind a subordinate that the ledger had prepared, or might have. That commit is truly in doubt, so all else waited at the gate for "a late commit in database inventory" (I42).
No workflow failed, and the checker found nothing.
| scale, seed | in doubt | commits a second in the outage | p99 of `receive` and `pick` | normal again after |
| --- | --- | --- | --- | --- |
| 0.08, 1 | yes | 0 | 25 s, 24 s | not measured, on cores that tests shared |
| 0.02, 2 | yes, by its figures | 0 | 21 s, 21 s | 6 s |
| 0.02, 3 | no | 11, which is all that do not use the ledger | 722 ms, 471 ms | 5 s |

So even at 60 workflows a second a kill may leave a commit in doubt. The full size has not been run.

### Passing a joint commit whose coordinator is healthy

[The model](passing.pml) gives such a commit its epoch at once, and lets a workflow that uses only the coordinator follow it. To run it: `spin -DMUTANT=NAME -run passing.pml`. **It holds, in 324 states, with all of these rules.** Without any one it fails.

| rule | without it |
| --- | --- |
| the joint commit's epoch is logged first | the follower reads its row, and has the earlier epoch, [as at level 4](bugs/epochs-are-not-the-serial-order.md) |
| not before the coordinator's standbys have the decision | a failover takes back a commit. Today's held verdict does not say which database it awaits this for |
| its answer waits for the subordinate | its caller looks in the participant, and finds nothing |
| its effects wait too | a mail leaves on half a commit |
| later effects under its ordering keys wait behind those | "cancelled" arrives before "shipped" |
| so does every later statement in the participant | the participant comes back, and the statement runs before the subordinate has committed |
| no snapshot of the participant is taken meanwhile | it shows a state before a commit that a confirmed one has followed |
| a participant that lacks the subordinate has lost a commit | half a workflow, unnoticed |

The proposal had only the first and the third to fifth. **One property fails even with all** (`-DSTRICT`): the follower may have read the joint commit's row, and mails though the other half may be lost.
That is as for any commit that a database loses, and weaker than today, when that follower would wait. The model does not have a function or an HTTP service that reads the participant, which would need the sixth rule and cannot be recognized.

**It is not built.** An outcome that has an epoch and may not be told is new to every path that answers: the seal, a lookup, a watch, a second Begin, a stage's signal, and each home. It helps only when the database that dies is not the coordinator.

## A limit on sessions

Three gateways with 16 sessions each met a role's limit of 20. The reads of one rush took all 20, the pools kept them, and the lane never got one: 0 of 90 orders committed in 100 s.

| option | verdict |
| --- | --- |
| divide the limit among the gateways | A pooler does not tell it, and other programs share it |
| close idle sessions sooner | A busy gateway has none |
| a gateway that is refused shrinks its own pool | It may have nothing to give, and the gateway that has everything never dials. It is all that level 5 does |
| each gateway dials once a second, to see whether there is room | It needs no protocol, but forks a server process a second for each gateway, for ever |
| **a refusal travels with the heartbeats, and every gateway halves the sessions of its reads** | Chosen (`pgdriver/headroom`). They grow back by one and an eighth every 2 s |

PgBouncer refuses nobody: it keeps a session's first query waiting. So half a second of that counts as a refusal, but only behind a pooler, or a starved server would shrink the pools too.

| case | seconds for 90 orders |
| --- | --- |
| before | none had committed after 100 |
| a limit of 20: cold, warm, and after a restart | 7, 6, 6 |
| PgBouncer with 15: cold, and after a restart | 8, 8 |

These five ran at once. With two databases of 9 sessions each, two gateways, a restart of one and two reads of 100 ms in each order, 600 orders took 51 s, and none aborted. A load now passes one more semaphore, for each request and not for each key.

## A restore

While a dump loaded, the stock had no primary key. A load took that for a refusal, so each order lost five attempts in 10 s, and was parked.
A refused read now asks whether a restore is under way, which costs a refusal one round trip. Only a database that has committed counts, or a wrong table name in a new one would wait for ever.
The probe asks that too, so the lane closes, and the orders wait without their workers' slots. All three orders of a 30 s restore commit.

## A report that undid its writers

A report claimed all orders and all accounts, and waited for an open order. That order then wanted to charge an account. It was the younger in a deadlock, and 13 such orders were undone.

| option | verdict |
| --- | --- |
| a call passes the claim of a reader that waits for its attempt | It misses a cycle through a third workflow, or through a seal |
| the reader drops its claims | Newcomers then keep it out for ever |
| **the reader claims again, behind all who wait now** | Chosen. It has done nothing, so that is the same as arriving later, and later newcomers still wait. After 30 s the old rule returns |

On real processes, ten orders a second thought for up to 3 s between their calls, beside three reports. In two runs of each version:

| version | calls undone | seconds for the slowest report |
| --- | --- | --- |
| before | 4, 2 | 6.3, 5.9 |
| now | 0, 0 | 12.9, 16.2 |

So the report pays. Its claims last 250 ms at first, and double until they outlast the orders that they wait for. The first version forgot those doublings whenever it stood back.

Standing back also caught workflows that post on one account and then read it. Those learn from a deadlock to take turns, and the pinned seed 585077320448 became late.
A reader of the very resource that a writer waits for now keeps the old rule. The seed's plan was also played with 24 other dice:

| a reader stands back | the seed settles after | other dice: median | late |
| --- | --- | --- | --- |
| never | 76 s | 105 s | 5 |
| always | over 122 | 110 | 7 |
| **unless it reads just what the writer waits for** | 70 | 105 | 5 |

So that restores the old behaviour, but the difference is small beside the dice. The plan is late one time in five anyway, which is [approvals-in-series](bugs/approvals-in-series.md).

## Naming the cause

To tell "all slots are busy" from "no worker offers it" walks every worker. A waiting caller's poll would have paid that 15,000 times a second, so only the status has it, and `sluice why` asks for the status.
The status also has a sentence for each database that is held up. It cannot tell a slow primary from a standby that lags a few seconds, and names both.

## The attempt to break it

A model that had not written this found nothing.

One run had two gateways and 30 callers under a role's limit of 9, the least that the manual allows. Sluice's tables were moved under that load, all sessions were ended, the limit went to 0 and to 100, and the role lost its login for 10 s. Every workflow committed, and the rows had all 276 commits.
The lane bounded its pace, so it says nothing of how fast the budget grows back. Some workflows were still open in the last outage, so it did not try a probe of an idle lane.

The probes, the reads during a restore and the reader that stands back were only read. A reader that stays in a cycle through its snapshot stands back again and again in one command, which `maxStandBacks` ends. If the question whether a restore runs fails too, a read's refusal stands, as it did before.
