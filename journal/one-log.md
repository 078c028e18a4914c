# One log or shards

## The problem

Every decision must reach a majority of three replicas. One Raft group orders everything, and has one
leader's capacity. Several groups, each owning a share of the keys, have more, but a workflow whose keys
lie in several needs two-phase commit between them. Shards pay off if most workflows stay in one.

## How many workflows would stay in one shard

We drew 300,000 workflows from each file (`workload.Plan`, seed 1, first branch), placed each record and
account by the first byte of its name's SHA-256, and counted the shards that a workflow's keys fell in.

| workload | keys per workflow | span shards, of 2 | of 4 | of 8 | shards per workflow, of 8 |
| --- | --- | --- | --- | --- | --- |
| tidewater | 4.02 | 86.3% | 97.5% | 99.5% | 3.29 |
| growth | 4.03 | 86.5% | 97.6% | 99.5% | 3.30 |
| hot-exact | 3.00 | 75.0% | 93.7% | 98.4% | 2.64 |
| model-heavy | 2.80 | 70.1% | 89.9% | 96.2% | 2.49 |
| edges | 3.99 | 84.9% | 94.6% | 96.5% | 3.30 |

As a check, three independent keys share one of *n* shards with chance 1/*n*², which gives the
hot-exact row: 75%, 93.75% and 98.4%.

No better placement is in sight:

- **By keyspace** (orders here, stock there): every Tidewater workflow uses two keyspaces or more.
- **By affinity**: a workflow's order, stock and customer are drawn independently, so there is none to find.
  A real shipper may have some, by region. These workloads do not, and we did not assume it.
- **Leaving out the revenue account**, whose credits commute, still has 77.2%, 94.3% and 98.5% of Tidewater's
  workflows spanning shards.

Shards would not divide the load well either. With eight, each takes part in 33% to 37% of Tidewater's
workflows rather than an eighth, and the one with the revenue account takes part in 86%. So 24 replicas would
relieve the busiest leader of 14% of its workflows, and it would log a prepare and an outcome for each of the rest.

The hot record suffers most. On hot-exact it must commit 150 times a second, one after another, which leaves 6.7 ms
for each. Two-phase commit puts a second consensus round inside that time.

## Whether one log has the room

These are the figures of the starting design's **prototype**, not of Sluice. It logged four commands and 1.5 kB per
workflow with real fsync, on three 8-core machines 1 ms apart, in one 20 s run each, with no snapshots, failover or TLS.

| workflows/s | 3,000 | 30,000 | 60,000 | 100,000 |
| --- | --- | --- | --- | --- |
| p99 to a decision | 6.6 ms | 9.3 ms | 25 ms | 330 to 735 ms |

The prototype committed one record 245 times a second in sequence across machines. If two rounds halve that, it is
below the 150 that hot-exact needs. That is arithmetic: we did not build or time a sharded version.

Tidewater needs 3,000 workflows a second today and 30,000 after growth. The real mix needs two or three times the
prototype's commands (Tidewater averages 1.62 reversible calls per workflow, each logged before it is sent). So today's
load has a wide margin, and ten times that is plausible and unproven.
It was measured later, and missed: the state machine's thread runs out first ([scaling.md](scaling.md), [state-machine-cost.md](state-machine-cost.md)).

## The choice

One log. Epoch order is then simply log order, the frontier needs no exchange between groups, and commit, abort and
lease expiry race for one entry. The work that grows with load (tool calls, delivery, workers' connections) is in the
gateways, and those can be added freely.

The price is a ceiling of one leader, and that an election pauses every commit at once.

In the prototype, log bytes ran out before anything else. If Sluice meets the same limit, the first thing to split
is the effects' payloads, by workflow: no workflow spans those shards, and only footprints stay in the one log.
Splitting the order itself by resource comes last, and only for traffic with more affinity than the table above shows.
