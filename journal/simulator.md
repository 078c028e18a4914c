# The simulator

**The problem.** The stub workloads have no opaque tools, and a real run meets a given interleaving
by luck and cannot meet it again. `sluice sim` runs a cluster in one thread from one seed.
Its first 1,000 seeds had 82 failures, on code that ran `smoke.toml` from end to end.
Two were its own mistake (it took a predicate for a write). [bugs.md](bugs.md) lists what it found.

## What is real and what is modelled

| | |
| --- | --- |
| real | `txn`, `outbox`, `frontier`, `record`, `table`, `catalog`; `replica/core` with etcd's Raft, recovery and checkpoints; `gateway`; `courier` with its pool |
| real in 1% of seeds | `replica/wal`, and `replica/store` with Pebble, on a file system that forgets what was not synced; the encoding of Raft's messages |
| modelled | the replica's shell, `uplink`, `front`, the SDK, the drivers and services, the operator, the network and the clocks |

The gateway and the courier block, so they run as coroutines (`iter.Pull`). A bug in a modelled part's
real counterpart cannot be found here, and is left to the [fault tests](fault-tests.md).

**Not simulated:** calls of one try side by side; unary clients; torn or damaged writes and full
disks; `TrustDisk`; outcomes that expire; foreign writers; an operator who gives up on a committed
effect.

The outbox spills to disk at 50,000 rows, which no seed reaches. So in three seeds of ten, replica N keeps
only N - 1 rows of each table, and must still give the replies of a machine that keeps them all. Of 2,000 fresh seeds,
184 read back an effect that had spilled, 86 a lane and 26 a queue's link, 680 dropped a page of the shelf, and none failed.

**What it assumes:** only a minority has lost data at a time. Before an operator resolves a parked
effect, the service is made to refuse its old key. A request is repeated by the network only to a service
that remembers refusals, and is never later than its key's lifetime.

## What it checks

- As a commit is decided, its run is replayed alone on a serial model, and must get every answer that
  it was told. At the end the services must equal that model. One try of an id commits, in the order
  of scopes and of `claims = "begin"`, and never after an abort, a repair or the end of its lease.
- Every refusal is true of some committed state since its try began.
- As a request lands: a commit owes it, once, in its run's order; an undo undoes something uncommitted.
- An entry is on a majority of disks before anybody applies it. Every replica gives the replies, and
  saves the rows, of a machine that never restarted.
- A lease ends within 2 s of its length. Faults of replicas alone cost no lease.
- Within two minutes of the storm every workflow has committed or ended by its own choice, while
  rivals go on arriving, and nothing is open, owed, waiting or parked.

## 100,000 seeds

Seeds 2,000,000 to 2,099,999 at 0ad7d0f: **0 failed**, 180 simulated hours, 25 ms of CPU a seed with
coverage counters on. The 100,000 before them, two fixes earlier, had 3 failures: two bugs, and one
flaw of the model (a dead worker's stream was never closed). At two in 100,000, more are surely left.
The relentless rivals below came after this run, and found one more.

At 35854fd, with those rivals and a zombie gateway's seal, seeds 41,470,631,246 to 41,470,731,245 also had **0 failures**,
in 177 simulated hours. The counts below are of the run at 0ad7d0f.

At 49db5b4, 100,000 fresh seeds had **one failure**, a run that settles too late ([bugs.md](bugs.md#known-and-not-fixed)). The table is from the runs before.

| path | times | seeds |
| --- | ---: | ---: |
| aborted: DEADLINE | 118,348 | 43,929 |
| aborted: DEADLOCK | 338,757 | 41,149 |
| aborted: FOREIGN_WRITE | 417 | 99 |
| aborted: LEASE_LOST | 96,818 | 9,563 |
| aborted: OVERLOADED | 815,623 | 21,342 |
| aborted: SERVICE_FAILED | 10,652 | 6,823 |
| call failed: FOREIGN_WRITE | 1,787 | 164 |
| call failed: OVERLOADED | 802,002 | 35,317 |
| call failed: SERVICE_FAILED | 38,008 | 6,807 |
| call refused | 627,459 | 74,498 |
| fault: all replicas lose power | 32,097 | 17,649 |
| fault: clock jumps | 55,279 | 18,179 |
| fault: disk is slow | 54,582 | 17,987 |
| fault: gateway is killed | 39,398 | 18,325 |
| fault: gateway loses its connection | 49,523 | 17,106 |
| fault: gateway pauses | 36,567 | 17,552 |
| fault: gateway's connection flaps | 55,668 | 18,100 |
| fault: one-way partition | 55,585 | 18,135 |
| fault: partition | 54,974 | 18,032 |
| fault: replica loses power | 34,936 | 17,235 |
| fault: replica pauses | 32,888 | 16,682 |
| fault: replica returns with an empty disk | 15,285 | 9,770 |
| fault: replica returns with an old disk | 15,143 | 9,724 |
| fault: replica stops gracefully | 44,341 | 16,233 |
| fault: service is down | 55,422 | 18,153 |
| fault: worker changes gateway | 50,638 | 17,375 |
| fault: worker is killed | 38,557 | 18,142 |
| fault: worker pauses | 36,907 | 17,746 |
| fault: worker's stream flaps | 55,603 | 18,086 |
| log: a job of several effects | 60,878 | 19,776 |
| log: a job was given out again | 203,819 | 21,068 |
| log: a seal was stale | 407,644 | 71,776 |
| operator: DONE for an effect parked as IN_DOUBT | 9,276 | 5,126 |
| operator: GIVE_UP for an effect parked as IN_DOUBT | 4,774 | 3,163 |
| operator: RETRY for an effect parked as IN_DOUBT | 11,715 | 6,642 |
| operator: RETRY for an effect parked as REFUSED | 9,952 | 6,543 |
| replica: answered a query after it was deposed | 1,607 | 486 |
| replica: became leader | 187,808 | 100,000 |
| replica: caught up after losing data | 27,044 | 17,851 |
| replica: installed a snapshot | 16,164 | 10,805 |
| replica: lent its log while nobody led | 120,417 | 17,182 |
| replica: ran on the real log and Pebble | 1,029 | 1,029 |
| replica: restarted from a checkpoint | 84,065 | 28,670 |
| service: a lookup found nothing | 11,135 | 5,308 |
| service: a lookup found the call | 8,408 | 4,938 |
| service: a request or answer was late | 140,994 | 39,688 |
| service: a request was lost | 82,583 | 31,682 |
| service: a request was repeated | 30,184 | 15,192 |
| service: a write met a newer version | 10,055 | 5,167 |
| service: an answer was lost | 71,754 | 30,363 |
| service: an atomic job came again | 3,657 | 2,139 |
| service: answered a repeated key | 72,399 | 23,977 |
| service: compensated a call | 827,631 | 71,223 |
| service: dropped a request that was past its deadline | 3,018 | 2,102 |
| service: refused what was owed | 10,649 | 8,073 |
| worker: a try hung | 62,602 | 21,133 |
| worker: answered a call from its transcript | 849,358 | 65,745 |
| worker: lost its lease | 16,875 | 10,184 |
| worker: resumed a try on another stream | 210,959 | 42,132 |
| workflow: committed | 1,581,119 | 99,979 |
| workflow: repaired | 373,514 | 66,713 |

The `FOREIGN_WRITE`s are accounts whose entry an operator marked done, which says nothing of the balance.

`go build -cover` on that run reached 97.5% of the statements of `txn`, 99.6% of `outbox`, 93.5% of
`replica/core`, 89.9% of `gateway` and 87.3% of `courier`. The rarest paths that it did reach
(in `txn` and `outbox`, once for each machine that applied the entry):

| path | times |
| --- | ---: |
| a resolution for an earlier round is turned down | 8 |
| a lookup came too early by the service's own clock | 37 |
| a call gives up after 64 rounds | 73 |
| an unwanted posting is undone before the seal | 77 |
| a seal waits for its own unanswered posting | 79 |
| a replica starts with a checkpoint that its log does not reach | 281 |
| a seal ends the waits of repeated commands | 344 |
| a refused atomic job is split | 355 |

## Can it fail?

Each was one edit, made with `go build -overlay`, and run from seed 1.

| broken on purpose | first failing seed | by |
| --- | ---: | --- |
| a row changes without `Edit` | 1 | rows differ |
| a follower acknowledges before its write | 2 | applied on one disk |
| no validation | 2 | serial replay |
| the gate is skipped | 2 | declared order |
| an undo does not wait for its call | 3 | serial replay |
| a new key on a resend | 10 | serial replay |
| no fence on an expired lease | 27 | fencing |
| waits are not indexed after a restart | 36 | replies differ |
| a returning replica votes at once | 347 | a committed entry is replaced |
| a repair claims nothing | 285 | not settled |
| the review's loop (bd10529) is taken out | 2,555 | serial replay |
| an older hop is not fenced | none of 3,000; 18 with a fault that aims at seals | fencing |
| irreversible effects on one resource are not ordered | 13 | serial replay |
| a try's undos are not chained (986eaed) | **none of 3,000** | |

**A wrong guess.** I took the rivals for a test of starvation, but with a repair's claims taken out
3,000 seeds still passed: a rival came every 75 ms or so, and a repair slipped in between. Now in a few seeds
they come ten times as often and all write one record, which is the 285 above.

**Fixed seeds are weak as regression tests.** Any change to the runtime or to the model sends a seed
another way, so the test keeps the seeds that found bugs but leans on fresh ones. For the same reason a
seed that passes after a fix is only a hint; the evidence is the next run of fresh ones.

## Homes, ceilings and changes of configuration

**The simulator runs up to three added homes with the real router and copiers, under the same limits and checks.** Each fault picks a group at random, so every group has crashes,
pauses, partitions, and old and empty disks. Some homes are added during the storm. Each group's log has its own audit. A run also fails if a feed stops, and a commit must be remembered
by every replica of the orderer or of one of its homes.

A quarter of these seeds have an operator who keeps changing the terms of tools, without forcing it. An effect must be sent on the terms that were in force at its commit,
and an undo on those of its call. In some seeds the ledger has a ceiling and refuses any undo that would pass a bound, and no such undo may be parked.

All this is drawn only in seeds from 10^12 on. Drawing it for every seed would have changed what the seeds in `foundBugs` test. Seeds 1 to 100 took each path exactly as often as before.

The first run found that `wire.Home` kept its addresses in a map, which each replica encoded in another order. Their rows differed, though not in meaning. It is now a list.

6,000 fresh seeds passed on the first version. Of 20,000 at 8fbcc6a, one failed, and found [a record that filled its service's backlog](bugs.md#one-hot-record-filled-its-services-backlog).
After that fix 10,000 passed at 789831c.

These breaks from `internal/lab/mutants` were run from seed 10^12:

| break | first failing seed, from 0 | by |
| --- | ---: | --- |
| feed-cut-before-it-is-applied | 0 | the feed stops |
| expired-lookup-is-renewed-unseen | 2 | an id commits twice |
| chunk-applied-twice | 4 | the feed stops |
| built-in-home-is-not-asked | 5 | a commit is forgotten |
| only-the-new-home-is-asked | 7 | a commit is forgotten |
| lookup-not-checked | 7 | a commit is called an abort |
| parking-frees-the-ordering-key | 7 | a panic |
| forgetting-leaves-the-outcome-horizon | 61 | not settled |
| no-order-across-homes | 80 | the final state |
| seal-under-an-old-configuration | 95 | sent on other terms |
| opposite-entries-share-a-ceiling | 138 | an undo is parked |
| lookup-from-an-older-map, release-to-one-home | **none of 1,700** | |
| unready-home-is-used | **none of 200** | |

**Not simulated:** backup and restore, a home that loses a majority's disks, new addresses for a home, and a change of configuration that is forced.

## Two sweeps of 100,000 seeds, with homes

Each ran on twenty 8-core VMs, in about two minutes, under the unchanged limits. [bugs.md](bugs.md) has every cause.

| commit | failed | what they were |
| --- | ---: | --- |
| beb5fd9 | 12 | nine livelocks from two bugs, an epoch out of order, a false refusal, and one mistake of the checker |
| 6f3e563, after those fixes | 2 | a refusal that the log had not taken, which is fixed; and one seed that is late, which is not |

We first took the nine for the known lateness of expiring approvals. That guess was wrong: none of them would ever have settled.

## 100,000 fresh seeds at 281f72b

Of the seeds from 4097819511848 on, five failed. Four were repaired in vain, and one did not settle. None lost data or gave a wrong answer.
Their causes were [repairs-wrongly-counted](bugs/repairs-wrongly-counted.md), [refresh-falls-behind](bugs/refresh-falls-behind.md) and [refusal-asks-again](bugs/refusal-asks-again.md).

## 47,500 fresh seeds after those fixes to repairs

They were run on four successive builds, and 14,800 of them were from 4·10^12 on. None was repaired in vain, and two failed.
Seed 4551643131188 found that [changes of configuration crowded out heartbeats](bugs/configurations-crowd-out-heartbeats.md).
Seed 4551643131637 did not settle, because its workflow needs [approval on a busy record](bugs/approved-on-a-busy-record.md).
The plans of the four seeds that had been repaired in vain were also played with 60 other dice each, and all passed.

## 30,000 fresh seeds at 5bd28c80, and a part of a later sweep

Of the seeds from 4261579976741 on, two failed. One did not settle, through [an open bug](bugs/approved-on-a-busy-record.md), and the other failed [a check that was wrong](changed-tests.md#the-simulators-check-of-a-lapsed-approval).
A sweep from 4319627857423 on, at b114fc17, was stopped well short of its 100,000 seeds. One of its seeds had failed, because [the simulated driver differed from the real one](changed-tests.md#the-simulators-deadline-for-a-service-with-a-lookup).

## 50,000 fresh seeds at level 4

They ran on the code of ddb110f7, in 200 batches of 250 consecutive seeds, each from a fresh start. Each of the six ranges from 2·10^12 on had 23 to 47 batches. All settled, and none failed.
Smaller sweeps before that had found seeds from 6·10^12 on that did not settle. An attended submission had its yes and needed a worker, while rivals that waited for its claims held every slot. 00f39fab mended that.
