# As many threads as the load needs

## The problem

At 450 workflows a second a gateway switched context 63 times a workflow, for about 30 messages. While Go has
an idle processor, each packet and each new goroutine wakes a second thread, which finds nothing and sleeps again.
The first system call after an idle spell also wakes the runtime's monitor, which then polls every 20 µs.
A Go profile does not show the monitor; `perf` gave it 10% of a gateway on one thread.

## A fixed number

`tidewater.toml --scale 0.15 --gateways 1 --for 32s`, the three runs side by side, with every process on that many threads:

| `GOMAXPROCS` | the gateway's switches a second | its CPU, s | the stubs', s | added wait p50, p99, ms |
| --- | --- | --- | --- | --- |
| 10 | 28,649 | 55.2 | 34.9 | 11.7, 20.9 |
| 2 | 14,794 | 38.1 | 28.9 | 11.6, 24.1 |
| 1 | 6,341 | 28.0 | 22.4 | 30.4, 274 |

The first and last were under `perf` for 10 s. So few threads are cheap, but no fixed number will do: [latency.md](latency.md)
has a p99 of 192 ms on three at the full rate, where every collection was long.

## The choice

Package `threads` looks twenty times a second, and sets `GOMAXPROCS` between 1 and what the process started with.

- At first: over 85% busy at one look, it adds half as many again. It takes threads away after a second in which fewer would have been under 70% busy.
- **A collection gets every thread.** Go cannot change the number during one, so it is raised when the heap is 92% of the way to its goal.
- A change stops the world, as a collection does twice.

Gateways use it, and stubs did at first. A process that is a replica does not, and the SDK leaves its user's process alone.

**What failed.** The first version (b772502) judged by CPU and by Go's run queues. At a load average of 60 a gateway
stayed on one thread that got 62% of a core, with its backlog out of sight in the sockets, and the median wait was 37 ms beside
20 for the old code. Now a busy thread whose looks come late gets another. After that, at a load average of 39, the medians were 9.6 and 9.9 ms.

Later, a look that is over 50 ms late was taken for a stall, after which it keeps every thread for 10 s ([overload.md](overload.md#a-starved-gateway-under-a-flood)).

The figures, with the other changes of the time, are in [gateway-cost.md](gateway-cost.md).

## What it cost the tail

The thresholds above were chosen by CPU, on a busy machine. On a quiet 32-core VM they more than doubled the p99. `tidewater.toml --for 36s`, timed
alternately, three runs each with fresh seeds. The figure is the shape `ship`, which waits for no other workflow.

| | `ship`'s added wait p99, ms | the runtime's CPU a commit, ms |
| --- | --- | --- |
| gateways and stubs at 85% and 70% | 67.5, 64.3, 59.2 | 2.17, 2.33, 2.25 |
| the gateways only | 36.0, 25.4, 62.6 | 2.20, 2.32, 2.09 |
| **the gateways only, at 55% and 40%** | **31.8\*, 21.5, 23.1** | **2.74\*, 2.30, 2.52** |
| nobody: ten threads each | 38.6\*, 24.4, 21.2 | 3.06\*, 2.96, 2.60 |

\* The VM waited 298 s for its host's CPUs during these two.

So stubs keep their threads: their CPU is not Sluice's, but a request that queues before a stub reads it counts as added wait. A gateway adds threads
at 55% busy, and gives one up if the rest would be under 40%. That has the tail of ten threads and about half the saving. The first row is commit 47cc2e0's rule.

## Later: the tail came from collections

The long p99 of the first two rows was most likely not the thresholds' doing. Collections were starting before the threads were added, and ran on two.
A gateway now starts them itself, adds threads at 90% busy, and gives one up if the rest would be under 75%: see [less-cpu.md](less-cpu.md#the-race).

## Workers and stubs fit their threads too

`real-day.toml` needs nearly all of 32 cores, so the lab's own cost now counts. Its Go workers and stubs use the same rule, with at least two threads. Three runs of 40 s each, in turn:

| | ten threads each | fitted |
| --- | --- | --- |
| the stubs' CPU for each commit, ms | 0.40, 0.39, 0.40 | 0.29, 0.29, 0.29 |
| the workers' | 1.88, 1.85, 2.04 | 1.73, 1.75, 1.69 |
| `ship`'s p99, ms | 373, 504, 246 | 348, 317, 249 |

This is the lab's gain, and not the SDK's. Allow for it when comparing the workers' CPU with that of an earlier commit.

## Generous while the machine is idle

On separate machines a gateway used 2 of its 8 cores, and yet kept its threads 75 to 90% busy, so each task queued. The saving bought nothing there.
In a real day on such machines, every gateway, worker and stub counted its load 2.2 times in alternate spells of 10 s, all at once. These are the medians of the spells' seconds, from one run:

| | added wait, median | p99 | seconds |
| --- | --- | --- | --- |
| fitted | 78 ms | 185 ms | 19 |
| **generous** | **70** | **155** | 24 |

A run that was generous throughout cost the gateways 2.12 ms a commit, against 1.96 in the alternating one, so about 15% more than fitted. The lab's processes have an unknown share of the gain.
At first a process was generous while over half of its machine was idle (437cdafb). That also held on one machine of 32 cores with the whole real day on it.
There the runtime then took 3.05 to 3.14 ms a commit, against 2.70 to 2.86 earlier, for about 2 ms of the median. Other changes lie between those figures too.
So it is now generous only while other processes use under a quarter of its machine, since only they gain by the saving. Giving only the lane's gateway more threads was not tried.
