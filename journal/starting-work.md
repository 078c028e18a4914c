# When submitted work starts

## The problem

On 14 machines, none over half busy, 4,500 workflows a second collapsed to 2,100 with an idle lane and 6,000 aborts a second. Three things decided when a submission ran: each gateway held Takes and Begins back, a closed lane turned every new run away once, and a suspect ran alone. Each made a loop.

| loop | what showed it, in 0.4.0 |
| --- | --- |
| no limit until a queue stands, and then too deep a cut | starts went 1,624, 1, 543 a second. A later wave opened 24,000 attempts |
| a lane's pace was timed on the log, so a late thread closed the lane. Each refusal then cost that thread a grant, an abort, a release and a second grant | with a slow database: 769 aborts and 158 commits a second, and 44 commands a commit |
| each waiting caller logged two Watches a minute, and all again to a new leader | with 290,000 waiting, Watches were 22.6 of 26.8 commands a commit |
| a starved worker hangs up, so its gateway sees room and admits more. Two lost leases made suspects of all | an idle cluster committed 11 a second for 100 s |

**The roofline.** A waiting submission needs no work at all, so a backlog should cost the thread what the steady state does. It should drain at the rate of the slowest stage, with one attempt each.
By Little's law that takes `rate × life` running workflows: 36,000 at 6,000 a second. Any more only queue, and nobody knows either factor beforehand.

## The door and the window

Two prototypes existed. Each had what the other lacked, so they were joined and not raced.

| prototype | its gain | why not by itself |
| --- | --- | --- |
| **a door:** after a full lane has refused 16 first runs of a name, its submissions join the overflow with no grant | a backlog cost 45% less, with 100 aborts a second in place of 2,400 | it knows nothing of cores, and still keeps a place for each submission |
| **a window:** `running < 256 + average × factor(load)`, always, for the whole cluster | at 2.6 times the capacity, started work had a p99 of 2.3 s against 3.3 to 11.4. With half of the cores gone it recovered in 7 s against 24 and over 40 | it doubles in about 2 s, so it holds back a cold start. One slow lane held back every name. On a crowded host it fell from 597 to 413 commits a second |
| one window in each gateway | | it refilled when workers hung up |
| one window for direct work too | | it failed 12 of 17 model tests |

The rule now is one function, `mayStart`. The cluster and each lane that has a queue have a window of the same kind. The door is left for what has halted, where no wait can be measured.
A window for each *name* was rejected on paper: two names on one lane would each keep the share that they happened to have. One window for the lane lets the usual turns and priorities divide it.

## The window's law

These were tried in `admission`'s model, which runs the gateway's real controller and the replicas' real window. Workflows think for 6 s unless it says otherwise.

| law | result in the model |
| --- | --- |
| open until a queue has stood for 500 ms, with growth capped at 20,000 a second | a cluster that can do 700 a second started 27,000, and its probes then took 2 to 7 s |
| **the cap shrinks with the present queue, and a silent gateway counts as one** | about 10,000, and at most 1.3 s |
| size = average running × factor(wait) | a life measured this way includes the wait, so a deep queue made the window sluggish. After a surge, a lane's wait was still 28 s after 90 s |
| **size = average of those outside the queue, plus a queue of 500 ms,** as in TCP Vegas | the lane never idled, and its wait came down to the target |
| a shorter memory while the wait is long | it forgot the workflows' life while none was thinking. The lane then idled, at 1,546 of 2,970 a second, and waves stayed |
| a lane's pace from starts and ends together | more starts seemed to shorten the life, which allowed more starts. Workflows of 40 s overshot to a wait of 49 s. From ends alone: 15 s |
| the cluster's from ends alone | not tried: a cold start has no ends, so one slow probe would freeze it |

**Wrong guesses.**

- The model passed, and the first real run did nothing. Its first sample had starts that nobody had counted, so the turnover was negative and the life 120 s. That life was also the average's memory, so it stayed. The turnover now has a fixed memory.
- I took a workflow's wait to be five probes. On starved cores it was over twenty, and a linear reading shrank the window by 0.1% a second. The reading is now the square.
- A delay that is no queue shrank the window for ever: a host that became 150 ms slower fell from 1,000 to 428 a second, and on. The gateway already learns such a base for direct work, but only under its own limit. Now it also does so here.
- Each handover sent the new leader 300,000 Watches at once, which made it look sick too. One run had three. They now go at 10,000 a second for each gateway.

**What it costs.** The target is 100 ms of queueing, and not the prototype's 30. On four cores, 3,400, 5,200 and 7,700 open workflows had committed 650, 820 and 870 a second, since a short queue means small batches. So direct work beside a backlog now meets 100 ms a trip, where it met 40.
A lane shows its queue only a life after the starts. So a surge that only a lane cannot take is let in for that long: in the model, twenty times a lane's rate left a wait of 78 s, and 44 s of that was left 85 s later. Holding that back would also hold back a cold start.

## What it gained

**The thread's time for a commit,** in µs, by `sluice tape`. Each build recorded on four crowded cores and replayed its own log, three times in turn. The new build also has that day's work on seals, decoding and checkpoints, which is the whole gain of the first row.

| tape | before | after | commits a second | commands a commit | the process, in µs |
| --- | --- | --- | --- | --- | --- |
| steady | 153, 154, 180 | 48, 59, 76 | 641, 579, as offered | 6.1 to 6.6 | 253 to 88 |
| a full lane | 290, 298, 281 | 129, 100, 124 | 345 to 629 | 8.6 to 4.2 | 516 to 149 |
| 350,000 waiting | 274, 266, 263 | 84, 77, 73 | 416 to 534 | 25.5 to 5.0 | 805 to 219 |

The aim was 1.25 times the steady figure. A backlog costs 1.3 times that, and a full lane 2.1, so **both miss it.** The full lane also had the new pipelined batches, so its rate is not the window's alone. Its seals are repaired more often, and wait at the gate.
One Watch for each caller by itself took 22.6 commands from a commit, and added 3.4 queries. The lane's pace by the relay's time has a test, and was not timed alone.

**On 32 cores,** one run of each. None had a violation or a failed workflow, and status always answered within 900 ms.

| workload | result | aim |
| --- | --- | --- |
| `lost-leases.toml` | the longest wait was 20.3 s | 30 s |
| `extra/half-the-cores.toml`, for 85 s | waits were normal 12 s after the cores' return. Sixteen cores carried the load, so no window closed. At a fifth of the size on four cores one did, and that took 8 s | 20 s |
| `rush.toml`, for 100 s | 1.02 attempts a workflow, and **2,026 commits a second.** The host withheld 1,838 core-seconds in that run of 292 s | 1.1, and 5,000 |
| `extra/million.toml`, for 100 s | 931,000 waited. They drained at **4,300 to 5,600 a second,** with 1.04 attempts each. A replica peaked at 3,969 MiB, and the leader's thread was 87% busy | as fast as 300,000, and 4 GB |

The million's rate rose from 4,400 to 5,600 as its backlog fell below 300,000. Its last 23,000 took 75 s more, with a change of leader and few running. That was not traced. They may have been waiting for the popular rows.

## Giving way

A worker has 100 slots, and orders that waited for one dead carrier took them all. No rule by name helps, since sick and healthy orders share one. So such a workflow aborts, and waits in an overflow as for a halted lane (W32). The door then works for these too.

| option | why not |
| --- | --- |
| the SDK frees the slot of a workflow that waits | three SDKs and the API change, and a worker's threads and memory lose their bound |
| an intent in doubt leaves its worker, as after a yes | the log does not know whether the worker has work to do after the commit |
| the service's circuit breaker says that it is down | deliveries that fail would keep a read that works from ever being tried |

With one of two carriers down, 0 of 215 orders for the other had committed. Now 206 of 206 did, and as many beside a carrier that gives holds, and beside a locked row.

Calls that were sent in the outage's first `timeout` keep their slots. That is 50 at five orders a second, and may be every slot at a higher rate.

## Suspects

| rule | result |
| --- | --- |
| each suspect alone, as in 0.4.0 | `lost-leases.toml` at a quarter of its size fell to 3 commits a second, with about 1,600 waiting |
| a prototype that held such losses blameless | the same 3 a second |
| a worker takes three more suspects for each that it survives | none failed. But it needs four rounds to reach 256, keeps a count that no row explains, and a third pause leaves each alone again |
| **companies that shrink** | chosen. It needs one small number in the row, and bounds the rounds whatever the number of pauses |

`extra/carrier-out.toml` ran once, at 360 a second on four cores of a very crowded host. None failed, and waits were normal 21 s after the outage. But the shapes that do not use the carrier had a p99 of 6 to 7 s, **against an aim of 300 ms.**
They [waited behind the others](steady-start.md#after-an-outage) when those came back.

## The attempt to break it

A tester who had not written this read it, and found two bugs: [Takes waited behind the Watches](bugs/takes-wait-behind-watches.md), and [a kept Watch answered for a new submission](bugs/kept-watch-answers-for-a-new-submission.md).
Reading found no window that stays shut, no state of a window that a restart loses, and no way for a workflow that kills its workers to escape parking.

These ran once each, on four cores of a very crowded host, and the checker found no violation.

| run | result |
| --- | --- |
| a surge to 1,500 a second, two kills of the leader, two losses of every lease and a gateway's kill | none of 14,779 failed, and the longest added wait was 38 s |
| `extra/ledger-dead.toml` at 240 a second | none of 17,817 failed. But **nothing committed for the 20 s of the outage,** not even the shapes that do not use the ledger. It was not traced. The likely cause is a joint intent in doubt, which nobody may pass (I42) |

One weakness was read, and a test then showed it. A time-out put a suspect in a company of one, so thousands that timed out together ran one at a time on each worker.
Now only the last attempt before parking runs alone, which still saves the neighbours of a workflow that blocks its worker. And a time-out is not counted while a window limits.
