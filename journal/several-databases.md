# One workflow over several databases

A shipper keeps its inventory in one PostgreSQL database and its ledger in another. A workflow could have one decider, so the
call that touched the second database failed, even a read. `real-day.toml` could not start.

Three things had to hold. A workflow's rows are in every database or in none. They are visible in all before the commit is
acknowledged or a mail leaves. And a workflow that does not use a database that is down goes on.

## Who decides

The starting design raced two coordinators in a prototype, with a round trip of 1 ms and the ledger refusing 0.8%:

| | intents a second | wait at 3,000 a second, p50 / p99 | locks held |
| --- | --- | --- | --- |
| the last database decides, and the others prepare | 18,900 | 17 / 28 ms | 9.2 ms in the last, 11.3 in the others |
| all prepare, and the log decides | 17,900 | 19 / 29 ms | 12.1 ms |

Speed does not separate them. We kept the first: one database needs no setting and may `NOTIFY`, and no row's lock waits for
Sluice's majority. Its price is that prepared rows stay locked while the last database is down.

## The shape in the log

These were compared on paper. Only the last was built.

| shape | what is wrong with it |
| --- | --- |
| A number in each database's lane, and one relay for all those lanes (the starting design) | The prepared transaction holds its own database's progress row. While the last database is down, the healthy one can then decide nothing at all. Its own workflows are caught in that transaction too. A busy verdict from one lane must leave a hole in the other |
| One lane for the whole cluster | Its progress has to be in some database, and a batch in doubt there stops all the others |
| A lane for each set of databases, side by side | Two lanes fight for a hot row, which each locks nearly all the time. Epochs are not in the database's order. And two SQL reads, which lock nothing, can each miss the other's write |
| **One number, in the coordinator's lane. Lanes that share a database take turns** | A change of turn costs a round of consensus |

So numbers, fencing, stored verdicts and recall are as they were, and a participant's own lane never knows. The prepared transaction
holds only rows and a vote. There is no new table, so a role that may not create one upgrades with no administrator.

The cost of turns is kept down by the choice of coordinator. The gateway names the databases that could be one, and the log takes the
lane that was last needed by a workflow with no choice. In `real-day.toml` only the inventory has workflows of its own, so
everything stays in its lane. We first meant the gateway to take the database with the most steps. Two kinds of workflow
over the same two databases would then have taken turns for nothing.

A load made to change turns all the time (4 in 11 write both, 3 only one, 3 only the other, 1 reads one and writes the other), at 120 a second on four cores with a round trip of 1 ms,
had a wait of 32 ms at the median and 73 at p99. It has not been run at a high rate.

## While a database is down

The starting design logged a `COMMIT PREPARED` that could not be sent as an owed effect, and committed the workflow. But its caller would
then be told of rows that it cannot read. So the log holds the verdict. Later verdicts must pass it, or the coordinator's lane would stop with
the participant. They may, unless they share a record, a resource or an ordering key with a held one. The same rule lets a lane
pass another whose coordinator is silent.

With that load and each database killed for 10 s in turn:

| down | the other's own workflows, p50 / p99 |
| --- | --- |
| the ledger | 27 ms / 8.8 s |
| the inventory | 21 ms / 1.0 s |

We take the first tail for workflows that share one of 30 bins with a commit that was under way, but did not trace it.

Passing has a hole that no footprint shows. A trigger that counts rows cannot see a prepared insert, so a limit of one admits two. Every
lane's transaction therefore takes a shared advisory lock, which a prepared transaction keeps, and looks whether anybody else has it. If so,
intents that read without a lock are busy. We first meant to look only when the log said that an intent had passed another. But the passed
transaction may begin after that look, so both sides must look.

## Round trips and flushes

By the code, for a batch with any number of participants, since each phase runs in all at once:

| | round trips | flushes, one after another |
| --- | --- | --- |
| folded | 4: lock and read; write and prepare; commit; commit prepared | 3 |
| folded, with participants that are only read | 3 | 1 |
| otherwise | 4, and those of each pass | 3 |

The last trip could be left out of a workflow's wait only by acknowledging rows that are not yet visible. Committing the coordinator
together with the `PREPARE` is the model's mutant `EARLY_COMMIT`.

`BenchmarkJointLane`, once, on four shared cores with `fsync` on: batches of 25 gave 2,900 intents a second folded and 1,300 unfolded, and batches of 256 gave 8,000 folded.

## Agreeing, when the batch does not fold

Each database applies its steps, and applies them again without the intents that another has turned down.

- **The first version refused workflows that should have been repaired.** A database that had left an intent out had checked its reads only
  after a neighbour that was later withdrawn. A seeded comparison with a serial order found that on its second run. The batch is now cut before such an intent.
- **The first cut was too eager.** It fired whenever two intents that were turned down shared a row, and nearly all share the revenue account. It now fires
  only for a refusal, and only for a step that gave the run an answer.
- **A backlog fed itself,** since each pass applied hundreds of intents and kept a few. A lane now tries about as many as it last agreed on.

Median waits in three runs each, with a trigger on the inventory, three bins that refuse about half of 250 workflows a second, and four shared cores:

| | |
| --- | --- |
| the eager cut | 34, 50 and 17 s |
| the narrow cut | 0.04, 11 and 7 s |
| and the adapted size | 2, 4 and 6 s |

The last two rows overlap, so the last gain is not established. In those runs a batch tried 16 intents and kept 14, in 1.9 passes, against the prototype's 1.8.
**That load still overloads this path.** What binds is about 1 ms for each intent applied, when half of them fail.
Its trigger only logs, and such tables have since been [folded](tables-with-triggers.md), which gave a median of 26 ms in one run. A table with any other trigger still takes this path.

## What checks it

- `models/joint.pml` has two batches, two relays, three tries and a resolver with no grant. It holds in 565,000 states, and in 1.4 million when the
  participant may lose a transaction. All 12 mutants fail. It has one participant, and no liveness.
- On real servers, a batch is stopped at each of its messages in turn. Then a connection breaks, the relay dies, it wakes after its successor, or either server crashes.
- The simulator's seeds with two databases take four requests for a batch. Writing them showed that two readers of a record may not pass each other
  if another program has changed it between them. They are weak on order: without turns, or without the wait for an intent that is set aside, only 3 seeds in 300 fail.
  The scripts catch both. No participant there loses data.

Replaced tests: `compareWithSerialOrder` first demanded the verdict of the first step to fail. It now also allows a stale verdict at a later step in another
database, if that is stale in the serial order too, and it checks the step. A refusal must still be the first failure, which has a case of its own too.
`TestADatabaseGoesDownInTheMiddleOfACommit` first cut the coordinator off when the `PREPARE` was sent. A fold writes in the coordinator at that same time, so in half the runs
the relay saw that write fail, rightly rolled the participant back, and left nothing for the status to show. That case remains, and the status is checked in a further one, whose cut comes with the `COMMIT`.

## What is left

- A workflow that shares a record with a commit that was under way waits for the whole outage, even if both only add, and even if nothing was prepared.
- If a trigger, a key or a statement connects two workflows of which one passes the other, their epochs may not be in their serial order.
- A workflow that declines after reading its own writes, over several databases, has a batch to itself.
- A database cannot share a workflow with a deciding call or a deciding store, even if it is only read.

## The attempt to break it

Twelve Python clients moved money over every subset of three servers, in all directions, and a quarter of the joint workflows only read one of their databases. In four runs of 70 s, a gateway or a database was killed or paused every two seconds or so,
or `sluice resolve-prepared` ran beside the load. Two runs had a deferred trigger that refuses in one database, and a trigger that refuses or notifies in another. One had `max_prepared_transactions = 1`.
All 18,509 commits had their entries, balances and shipments. No refused workflow left a row, and nothing was parked or left prepared.

| also tried | result |
| --- | --- |
| 90 pairs that each read one database and write the other, through a row, an absent row or SQL | no write skew |
| a restore of Sluice with a transaction prepared, and either database down | the gateways committed it, and the workflow was parked in doubt |
| `config apply` drops either database at that moment | refused. With `--park-unroutable` the transaction stayed prepared, and `sluice status` no longer showed it. Now a lone database is swept too, and one that shows such a transaction cannot be dropped even by force |
| a workflow needs more prepared transactions than its server allows | each attempt aborts after `retry_timeout`, with PostgreSQL's words. `tools check` does not foresee it |
| two services name one database | different rows commit together. A workflow that uses one row through both waits for itself until `retry_timeout`, and blames "another program". `tools check` says nothing |
| a database loses its half | [three wrong answers](lost-commits.md#the-attempt-to-break-it), now mended |

On a second reading, `TestADatabaseGoesDownInTheMiddleOfACommit` is as strict as it was. Both old cases keep every check of safety, and the status is checked where a transaction must be left.
