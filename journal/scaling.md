# How far it scales

**The aims** were 30,000 workflows/s (`growth.toml`) with a p99 of 50 ms, 1.7 times the rate for each doubling of the gateways, and a quick refusal of
any excess. **All three are missed.** One cluster takes 9,000 to 10,500 workflows/s, a third of `growth.toml`, and no rate had a p99 of 50 ms.

From [More gateways](#more-gateways) on, every machine is an 8-core VM with one job: three replicas, the gateways, two to five for the workers and one to four for the stubs. Their traffic goes
through tunnels that use their own cores, and their speeds differ. The workload is `growth.toml` with 500 to 2,000 workers, a `patience` of 10 s, and a rate that rises every 20 s.
Each figure is from one run. At these rates the stubs are called over HTTP/2, which costs twice the CPU of HTTP/1.1 ([http-client.md](http-client.md)).

## Many worker machines

The aim was `tidewater.toml` with 400 worker machines and a p99 of 50 ms. We ran it with **200** one-core VMs of two workers each, and three replicas, three gateways and
the stubs on an 8-core VM each: once, with `--for 45s`, at 755b57c without cgo. Nothing failed, and there were 0 violations, with 10 ms allowed between the clocks.

The added wait was 41 ms at the median and **481 ms at p99, a miss**. Most of that is one wave of 13 s that we have not explained, but even its calm seconds had about 60 ms. Release lag was 5 and 23 ms.
The leader's machine had 2.6 cores busy, the gateways' 2.7 to 3.1, and those of the workers that we sampled 0.1.
The median is that of runs with one machine for all the workers ([race.md](race.md)), so spreading them costs nothing that we can see. The smallest cluster was not looked for.

## More gateways

Added wait in ms, as p50 / p99 of the median second of each step. Bold is the highest rate that *holds*: by that we mean a p50 under 200 ms and a p99 under 600 ms.

| workflows/s | 1 gateway | 2 | 4 | 8 | 8, later |
| --- | --- | --- | --- | --- | --- |
| 2,000 | 86 / 286 | | | | |
| 3,000 | **157 / 409** | 52 / 127 | | | |
| 4,000 | 1,144 / 3,081 | | | | |
| 4,500 | | 117 / 1,106 | 45 / 210 | 39 / 106 | 40 / 80 |
| 6,000 | 13,015 / ∞ | **155 / 422** | 61 / 1,037 | 44 / 548 | 46 / 95 |
| 7,500 | | 412 / 1,398 | 91 / 315 | 53 / 567 | 55 / 169 |
| 9,000 | | 1,943 / 5,358 | **169 / 430** | **86 / 503** | 88 / 228 |
| 10,500 | | 5,364 / 10,404 | 316 / 1,592 | 1,137 / 3,120 | **172 / 359** |
| 12,000 | | | 2,965 / 6,158 | | |
| commit | ee2cb3b | ee2cb3b | ee2cb3b | 755b57c | 35854fd with the fix of [outage.md](outage.md) |
| violations | 0 | 0 | 0 | 0 | 0 |
| failed, over the whole run | 20,503 | 1,683 | 412 | 137 | 0 |
| busy cores at the bold rate: leader | 1.6 | 2.6 | 3.1 | 3.7 | 4.0 |
| followers | 0.5–0.9 | 0.9–1.3 | 2.0–2.2 | 2.0–2.1 | 2.1–2.2 |
| gateways | 5.4 | 4.9–5.4 | 4.4–4.9 | 3.0–3.7 | 3.2–3.6 |
| workers | 1.5–1.6 | 2.1–2.6 | 2.8–3.6 | 2.7–3.0 | 2.7–3.2 |
| stubs | 4.7 | 2.9–4.4 | 3.5–5.7 | 1.9–4.1 | 1.9–4.4 |

Only the last run was built with cgo, as `make build` does, so it differs from the one before in more than one way. The run with one gateway went on to 7,000/s, and
its workers were stopped 110 s after the load with 9 workflows still open.

**The doublings gave 2.0, 1.5 and 1.0 times.** Up to two gateways the limit is their CPU, at about 3,000 workflows/s each. From four on **it is the state machine's one thread**. At 12,000/s a
3 s profile of the leader had that goroutine running throughout, with half of the machine's cores idle. That agrees with about 100 µs a workflow
([state-machine-cost.md](state-machine-cost.md)). The starting design expected log bytes to run out first. So moving payloads to other logs would not help: 30,000/s needs
a state machine that is three times cheaper, or an order that is partitioned. Neither is built, and `growth.toml` itself was not run.

One more run with 8 gateways is not valid, and had **35,301 violations**. By our mistake, another run's workers sent their workflows to it for 7 s near its end, at second 235. The
violations that we looked at are effects with the other run's workflow numbers, at that time. Before then it held 9,000/s, and at 12,000/s its commits fell to 6,000 a second.

## Too much

Two gateways, which hold 6,000/s and commit 8,000/s at most, were offered 4,500/s, then 15,000/s for 30 s, then 4,500/s again. Both runs had 0 violations.

| | `max_open` = 100,000, the default (ee2cb3b) | `max_open` = 22,000 (755b57c) |
| --- | --- | --- |
| commits/s meanwhile | 6,086, in waves from 2,400 to 8,100 | 5,796, steadily |
| failed as `OVERLOADED` | 156,850 | 229,948 |
| failed otherwise | 1,934, which lost their lease | 0 |
| release lag, p99 | 4.3 s | 0.4 s |
| back to normal | **not in the 70 s** that the load went on | after about 20 s |

**With the defaults, Sluice takes in far more than it can finish.** Workflows waited for 30 to 45 s, `sluice status` timed out, and the backlog outlasted the run. Nothing
refuses work because the gateways are slow, only because a count is reached.

**Set `max_open`** to a gateway's rate times a workflow's length: here 3,300/s times 6.7 s. The excess is then refused at Begin, and 97% of the rate that holds still commits.
The 20 s miss the aim of 5 s. About half of that is the workers, which try a refused workflow again for their 10 s of patience. A bound that
follows the measured delay needs no setting, and has been built since: [overload.md](overload.md).
