# Refusing an overload with no setting

**The aim.** Offered twice its capacity, Sluice refuses the excess quickly, commits at least 90% of its capacity, and is back to normal within 5 s.
Only a count refused work, and its default was far too high ([scaling.md](scaling.md#the-first-round)). It was worse than slow. With both gateways on one core
and nothing refused, 600 to 1,050 workflows/s became **70 to 220 commits/s**: heartbeats were late, workers changed gateway 4,598 times, resuming their
tries was more work still, and 34,888 workflows failed with their leases.

**The result.** The collapse is gone, and on a quiet machine 89 to 98% of the most that the gateways can do still committed. Refusals of newcomers end within about 5 s, but **waits take 5 to 15 s to
return to normal, a miss**. That was on one machine. **On separate machines, one gateway at twice its capacity still collapsed** ([scaling.md](scaling.md#too-much)).

## The design (`internal/admission`)

- **The signal** is a logged command that does nothing, sent 50 ms after the last. It waits for the gateway's cores, the line, the log and the state
  machine, and never for a record or a service. The least delay seen counts as distance. The target is 50 ms above that.
- **Steer the open tries, not the rate.** A workflow that is let in now makes its demands for the next 7 s, but the work asked for now follows what is open now.
  The delay moves a limit, slowly. The rate is that limit over a try's measured lifetime, and less if too many are open or the delay is far too long.
- **There is no limit until a queue stands**: for a quarter to one second if the open tries have surged, and otherwise for two seconds at over 100 ms. A delay that comes all at
  once is an election or a pause, and gets three times its length to clear. A delay that refusals do not shorten is a slow disk, and the limit is lifted.
- **Newcomers go first.** The gateway remembers whom it refused, so retries take only spare capacity, whichever SDK sends them. The hint grows from 0.25 to 8 s.
- **A busy gateway says so** in its answer to a heartbeat, and workers then give it 2 s and not 1. Resumed tries are never refused.

A refusal took about 30 µs of a gateway, most of it the write.

## What failed

| tried | what happened |
| --- | --- |
| a hard limit: one in for each that ends | in the model, the first surge comes round as a wave. Offered ten times its capacity, commits swung from 0.24 to 1.84 of it |
| lift the limit if half the tries leave the delay over the target | in the model, a wave's trough passed that test, and the server drowned. The delay must also be flat |
| the least of three probes, over the target for a whole second, and no brake (d2eb67a) | it let real gateways stand at 180 ms for 9 s, and 17,376 workflows lost their leases. Now the probe also yields first, as a timer jumps Go's run queue |
| the same patience with a busy gateway (6fa75a8) | fine at twice the capacity. At five times workers changed gateway 3,960 times, and commits fell to 20/s. With `busy`, and a quicker start, none did, and 600 to 840/s committed |
| a quick start whether or not tries have surged (ffb0301) | a busy host's hiccups drew 9,382 refusals in `failover.toml`, and its p99.9 was 14 s |
| a target of 30 ms | on a host with a load average of 52, `failover.toml` drew 52,618 refusals. Nothing failed, but its p99 was **31 s** |

The last shows the price of newcomers first: when the cluster is only just short, the same few wait again and again. We have not repeated that run on so busy a host.

## The figures

**Against capacity**, at ffb0301, when the target was 30 ms. Tidewater's mix at a steady rate for 35 s, on a quiet machine, with both gateways or all three replicas on one core.
Commits/s from second 10 on, in three runs; *italics* had no refusal. All had 0 violations, and no worker changed gateway or lost its lease.

| offered | 700 | 850 | 1,000 | 1,150 | 2,000 |
| --- | --- | --- | --- | --- | --- |
| gateways | *688 / 684 / 697* | 770 / 829 / *840* | 792 / 904 / 914 | 751 / 876 / 958 | 701 / 888 / 869 |

| offered | 1,500 | 2,000 | 4,000 |
| --- | --- | --- | --- |
| replicas | 1,404 / 1,311 / 1,425 | 1,537 / 1,671 / 1,674 | 1,892 / 1,815 / 2,189 |

At 2,000/s the gateways committed more than at the highest rate that they took whole, and 89%, 98% and 91% of the most that they did at any rate. The worst 5 s, after
the first wave, had about two thirds of that. Replicas batch better the longer their queue, so they began to refuse well below the most that they can commit.

**A surge and its end**, with the final rule, on a shared machine whose cores' speed varied by a factor of two. One run each, with 0 violations and no lease lost.

    sluice bench workloads/overload.toml --gateways 2 --pin gateway=0 --html gateways.html
    sluice bench workloads/overload.toml --gateways 2 --pin replica=0 --html replicas.html

We also gave the pinned processes a `nice` of -10. The waits are the median, in ms, of workflows that were let in at once, by when they arrived.

| pinned | offered | commits/s meanwhile | wait before | meanwhile | 0–5 s after | 5–10 s | 10–15 s | newcomers refused, 0–5 s after | 5–10 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| gateways | 1,600/s | 434–673 | 19–53 | 29–1,474 | 11 | 14 | 48 | under 1% | under 1% |
| gateways | 3,000/s, for 35 s | 994–1,409 | 12 | 168–613 | 39 | 14 | 10 | under 1% | under 1% |
| gateways | 1,600/s | 1,379–1,683 | 10 | 41–509 | 20 | 10 | 9 | under 1% | under 1% |
| gateways | 3,200/s | 984–1,235 | 37–221 | 268–651 | 72 | 29 | 14 | 2% | under 1% |
| replicas | 3,200/s | 1,885–2,903 | 11–20 | 54–2,386 | 147 | 91 | 33 | under 1% | under 1% |

The last two rows are the file as it is; the others had 100 workers, and 280 to 400/s before and after. In the first, workers changed gateway 51 times.
**The fourth commits only about three quarters of what the third does**, two minutes apart. Its 6,000 refusals a second would take nearly a fifth of the core, and
its core was slower: it had refusals at 800/s, before the surge. So 90% is not shown for the final rule.
The waits outlast the surge because what was let in lives for 7 s, and retries use the spare capacity for 10.

**No overload**, with the final rule: the first 82 s of `failover.toml` at full rate had no refusal, 0 failed and a p99 of 473 ms. `disaster.toml` at 0.3 had no refusal and 0 failed.

## Limits

- A load that has just started is a surge, so a hiccup of the host in its first seconds can draw a few seconds of refusals.
- Each gateway decides alone, and nothing makes their shares of a busy leader fair. Nor are callers kept apart.
- In the model, a disk that turns slow costs refusals for up to 20 s before it is accepted.
- If a busy gateway dies, its workers take 2 s to leave it.
