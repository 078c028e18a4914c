# A steady start, and where the queue stands

This follows [when submitted work starts](starting-work.md).

## The problem

On separate machines the peak day was offered 6,000 workflows a second, and could do about 5,400. Commits went between 3,000 and 7,000 a second, with a period of 22 s.
Up to 24,000 seals waited, and a commit took 1.0 s at the median and 3.8 s at p90. The popular rows starved even with chains, so their overwriters waited until their callers gave up: 352 in one run, and 4,508 in an earlier one.
In one run the leader's thread was the limit, and in another the lane.

Four cores did not show this, because there the gateways run out first. So the leader was made to sleep 60 µs for each command, and 300 µs for each seal and verdict, with a noise of 15% that lasts 2 s.
That **slowed leader** can do about 800 a second. Offered 1,000 for a minute, with links of 3 ms and chains, it showed the same: 223 to 1,826 commits a second, and a commit of 1.0 s and 4.1 s.

## The roofline

A start makes its demands a life later, which is 5 s. If the capacity moves by 15% for 2 s at a time, about 0.7 s of work goes astray in that life. So a rule for starts must either keep about that much queued, or leave the cluster idle.
**No law for starts can make the queue short.** What can be chosen is where it stands. In the log or in a lane, each turn of a popular row waits for all of it. Before the lane, repairs can pass it.

## Laws for starts

I first took the window's law for the cause, and raced its rivals in a fluid model. That had about 40 scenes: rushes, stalls, noise, lost cores and cold starts, with cores, a lane or the thread as the limit, and lives of 0.1 to 40 s.
A random search tuned each family. The score is the mean log of the wait over an ideal wait, with time in a queue counted two or three times, plus a term for waves. Lower is better. The scenes grew as I went, so compare only within a row.

| family | its score | the old law's | |
| --- | --- | --- | --- |
| a paced rate, less the excess of recent starts over ends, tuned for each kind of queue | 0.166 | 0.218 | it needed 14 constants |
| the same with one set of constants, rounded by hand | 0.314 | 0.274 | each hiccup lowered the rate, and it did not come back. At 120% of the capacity the line's wait was 12.3 s, against 7.9 |
| recent ends times a remembered life, as in BBR | 0.459 | 0.265 | it cuts deeply in a stall, and the lane then idles |
| a window with pacing at 1.25 times its rate | 0.300 | 0.274 | 0.24 without the pacing |
| a target of 38 ms of queueing, and not 100 | | | at 85% of a noisy capacity the line's wait was 3.4 s, against 0.2 |
| **the old window, with three small changes** | 0.259 | 0.265 | chosen |

So the old law was nearly as good as any, and the real faults lay in what it was told and in where its queue stood. The three changes:

- **It grew too fast after a calm.** It went from 2,600 to 9,700 in 6 s, when 4,200 were right. Each calm also took all that ran as its new base, so a wait that flickered raised it again and again.
  Now it grows half as fast, and takes a new base only after the wait has been over its target.
- **It remembers what it has carried,** and returns to that when a queue goes. With a fifth of the cores for 15 s at a load of 0.6, the model's backlog is gone in 20 s again. It had needed 26.
- **It reads a probe's queueing linearly up to 250 ms.** The square cut too deeply for a hiccup. That also halved what counted as calm, by mistake, and the model's wait after a zone's loss rose from 0.14 to 0.52 s. With calm at half of the target it is 0.17.

## What was changed besides

**Repairs pass a full lane.** A repair holds its claims, and waited for room behind every older seal. So a row's turn was as long as the lane's whole queue, until the row's own queue was older than that. It now has a quarter of a window for itself.

**First seals wait while the leader lags** (W33). That answers within one commit, and not a life, so it can hold the lag near 6 ms. The queue moves out of the log, to where a seal has not been looked at and holds no claim.

| option | why not |
| --- | --- |
| the leader takes repairs and verdicts first | a gateway's commands enter the log in order, and resends rely on that |
| gateways hold first seals, by a commit's latency | that grows with a lane's batches and with the hosts' noise, so it would throttle a cluster that has room |
| the lane's own window shrinks with the lag | each seal is still validated on arrival, and again later. Arrivals then crowd out commits, which is a wave of its own |
| the gateways' probes as the signal | they come 250 ms late, and include the network. The leader's own lag is exact, and the entry makes it the same for every replica |

**Starts go by a lane's real pace.** The window took a lane's wait to be its seals times the relay's time in the database. That leaves out the relay's own work and the trips through the log.
In `sluice tape scale`, with 400,000 waiting for a lane of 8,000 a second, 7 s of waiting seals read as 0.43 s, and 96,000 ran for good. By the real pace that falls to 43,000 within 30 s, with the same 7,168 commits a second.

## What it gained

With the slowed leader. The host was very crowded, and the rounds ran at different times, so compare within a round.

| round | build | commits a second | the longest wait, s | p99 of `ship` and of `ship-split`, s | attempts |
| --- | --- | --- | --- | --- | --- |
| 1 | before | 775 | 55.7 | 12.0, 52.4 | 1.052 |
| 1 | all but the lane's real pace | 758 | **17.2** | 15.8, 16.2 | 1.002 |
| 2 | all but W33 | 698 | 55.9 | 20.9, 51.4 | 1.026 |
| 2 | all | 691 | **23.3** | 20.2, 21.1 | 1.004 |
| 2 | before, beside a compiler | 586 | 103.8 | 44.3, 101.5 | 1.063 |

So where the thread is the limit, W33 is the whole gain, and costs 1 to 2% of the commits. The law's changes and the repairs' passing were not timed alone. The latter should matter where the lane is the limit.

The commits still follow the leader's noise, which is the roofline above. But the overwriters now wait no longer than the rest.

**On separate machines,** at 64b2924f and with that day's other work, `double-peak.toml` with chains was offered 12,000 a second for 40 s. From 20 s into that until its backlog was gone, it committed 9,000 to 10,300 in every 5 s.
None failed, each took 1.000 attempts, and `ship-split`'s p99 of 10.7 s was below the others' 11.1. A commit took 0.67 s at the median, and 2.1 s at p90. That was one run.

## After an outage

In `extra/carrier-out.toml` the shapes that do not use the carrier had a median of 45 ms during the outage. Their long waits all came after it. The overflow called 16,000 workflows back at a rate that doubled every 0.7 s, and 17,000 ran where 5,000 fit.
Those workflows have waited for up to a minute already, so they now take only what is spare (W32).

| at 360 a second on four crowded cores | the bystanders' p99 | the longest wait |
| --- | --- | --- |
| as it was | 9.9 to 11.4 s | 95 s |
| a fifth of the starts, growing by 5% a second while probes wait under 10 ms | 1.2 to 1.3 s | 118 s |

That kept the cores at their knee, so it now grows by 2% a second, up to 5 ms.

**That was too timid.** At full size, on 32 cores of which the host withheld 44%, the cluster could not carry the day itself. Once the load had ended, 90,000 still drained at only 250 a second, since the noise alone looked like a queue. The run was cut off there.
So the least rate now also rises with time, and calls nine tenths of any backlog within two minutes.
With both changes, one more run at 360 a second gave the bystanders **a p99 of 220 to 277 ms,** against an aim of 300. None failed, waits were normal 20 s after the outage, and the longest was 123 s. Its cores were quieter than in the row above. No run at full size has finished.

## The rush

`rush.toml` ran once for 100 s, on 32 cores of which the host withheld 37%, so that a link's round trip took 4 ms. None of 380,883 failed, and each took 1.018 attempts. It drained at **2,404 a second, against an aim of 5,000.**
The lane was the limit, and moved between 1,500 and 4,100 a second with the host. The longest wait was 186 s, of an overwriter with no chains.

`lost-leases.toml` ran twice at 450 a second on four cores, and none failed. The longest wait was 57 s when the host left those cores hardly more than the load needs, and 16 s when it was quieter.

**At 2746131c,** in one run each on 32 cores, of which the host withheld up to 3.5 on average. None had a violation or a failed workflow.

| workload | result | aim |
| --- | --- | --- |
| `rush.toml` | It drained at **2,996 a second,** with 1.024 attempts each. A commit cost the machine 8.7 ms, so the cores were most likely the limit. The leader's thread was 57% busy | 5,000 |
| `lost-leases.toml` | the longest wait was 22.6 s | 30 s |
| `extra/carrier-out.toml` | `pick` and `receive` had a p99 of 253 and 264 ms. Waits were normal after **53 s** | 300 ms, 20 s |
| `extra/ledger-dead.toml`, at a7d45e59 on a quiet host | `pick` and `receive` had a p99 of 6.9 s. Waits were **not normal** 50 s after the fault | 20 s |

Those backlogs drained at 3,600 to 4,500 a second beside 3,000 arrivals. To be rid of a 20 s outage in 20 s takes 6,000 a second, which that machine did not reach.

## A million waiting

A replay with 900,000 waiting had 1.9 to 2.3 GB of live heap, and the collector let that double. A heap of over 1 GiB now grows by 1 GiB, or by half, which should save about 0.9 GB there for twice the marking.
That was not measured on a cluster. To shelve the rows that are far back in their line would be the real cure.

## What is left

- By default a popular row's turn includes the lane's own latency, which is 250 ms or more when the lane is the limit. A shorter window would halve that for a quarter of the throughput, and the row would still fall behind. Chains are the cure.
- A first surge is still let in for a life. Its queue stands before the lane, and takes about 25 s to shrink.
- While no worker runs, a window that limits shrinks, and its calm goes on counting. In `lost-leases.toml` on starved cores it let 1,000 run after the first pause, and 8,000 after the second, where 4,000 fit. It should stand still while it holds nothing back.
- The simulator's leaders never lag, so W33 does not come up there. Once, with a forced lag and a window of one, it held 6,593 seals in 500 seeds, and broke no promise.

## The attempt to break the window on seals, and the rule for crowds

The simulator's leader never reports a lag, so no seed had put a seal in `(room in the log)`. A tester gave it a lag in three seconds of five, a least window of one and a least crowd of one. In 1,800 seeds, 13,000 seals waited there and 52 attempts were turned away. All passed, with every restarted replica compared. That build was not kept, since it sends the pinned seeds another way.
Reading found that [a crowd lost its declared order](bugs/crowd-breaks-a-declared-order.md). It also found that an id that had been called back [was soon turned away again](bugs/crowded-drains-only-by-deadlines.md).
