# What a Python worker's CPU goes on

## The problem

A worker took 10 ms for each workflow of `real-day.toml`. At half scale that is 15 of the 32 cores that it shares with the cluster and two databases.
The aims were a p99 added wait of 250 ms there, and 4 ms of CPU on `tidewater.toml --scale 0.25`. **Both were missed.**

## How it was measured

Two runs on a busy machine differ by more than any one change gains, and the machine has no counter of instructions.
So each version got one process **in the same run**, through a script in `SLUICE_PYTHON`. Four processes of one version then agreed within 3%.

## The roofline

After most of the changes below, a submitted workflow runs 63,000 bytecodes and enters 2,600 frames, by `sys.settrace`.

| whose bytecodes | share |
| --- | --- |
| the SDK, of which no function has over 2.2% | 60% |
| asyncio, for 25 turns of the loop | 19% |
| the bench's own code | 7% |
| `websockets` | 7% |
| `json` | 5% |

With every pause and latency cut to nothing, the old SDK took 4.3 ms in one process at 90 a second. With them it took 6.9, and 9.7 in four processes. So about half of the cost comes from waking, with cold caches.
A workflow wakes for its nine pauses and about eight messages, and needs nearly all of them. So 4 ms needs about half of the SDK's code to go, or to be compiled.

## Each change by itself

`tidewater.toml --durable --scale 0.04 --for 20s` on three cores, three seeds, no violation. Each row includes those above it. A gain under 2% is within the noise.

| change | ms for each workflow | gain |
| --- | --- | --- |
| before | 10.41, 10.60, 10.90 | |
| an answer wakes its task a turn sooner, and a submitted workflow starts without a `concurrent.futures.Future` | 10.39, 10.30, 10.97 | 0.8%, and none in two other runs |
| an attempt no longer points back at its workflow, so both are freed at once | 10.21, 10.29, 10.94 | 0.7% |
| requests are filled in place, and not built from messages that are then copied | 9.96, 10.48, 10.21 | 2.5% |
| answers are digested only when a step or a scope needs their sum | 9.90, 9.72, 10.47 | 1.8% |
| `encode` tests for a `dict` early, and a step's plain result is walked once | 9.62, 9.71, 10.31 | 1.4% |
| `null` is not parsed, and a shortcut looks for its record before it checks its arguments | 9.46, 9.80, 10.07 | 1.0% |
| **the SDK in all** | | **8%** |
| the bench: its log is written with Pydantic's encoder, and its own cycle is broken | 9.28, 9.37, 9.68 | 3% |

A workflow with declared steps or transactional functions needs the sum of its answers, and gains nothing from that row. The sum is the same: old and new agreed on 20,000 random answers.

## How many processes

The lab started one for every 25 workflows a second. `tidewater.toml --scale 0.25 --for 28s` on 32 idle cores, with the new SDK, one run each:

| workflows a second for each process | a worker's CPU, ms | p99 added wait, ms |
| --- | --- | --- |
| 25 | 5.99 | 39 |
| 50 | 5.31 | 78 |
| 100 | 4.85 | 166 |

A fuller process is warmer, but its tail is longer. The likely cause is the collector: a full collection took about 50 ms in a process with 22 a second, and 117 ms in one with 90.
So the lab keeps 25, but starts no more processes than there are cores. That is the lab's gain, and not the SDK's.

## Together

`real-day.toml --sdk python --scale 0.5 --for 35s` on 32 idle cores, in turn, with no violation and none failed. The new side had 30 processes, where the rule now gives 32, and the old side 60.
The host was busy during the old side's second run.

| | before | after |
| --- | --- | --- |
| a worker's CPU, ms | 10.40, 11.28, 10.14 | 8.14, 7.61, 8.09 |
| median added wait, ms | 385, 11,593, 235 | 144, 131, 135 |
| p99, ms | 11,984, 23,654, 5,859 | 1,616, 1,511, 2,036 |
| `ship`'s p99, ms | 840, 19,374, 613 | 285, 240, 275 |

The tail is now `ship-split`'s, at 8 to 13 s, and `ship-hot`'s, at 0.7 to 2 s. Those are the shapes that use the popular rows.

## Wrong guesses, and what was left alone

| idea | what was found |
| --- | --- |
| each client's three threads, its standby poll, and the tick of every attempt | all threads but the loop's take 5% together. A slower poll would hold up other threads' answers behind a blocked loop |
| the answer to each recorded step wakes the worker | the gateway already holds it for company |
| fewer turns of the loop | a turn that follows another is warm, and nearly free |
| cold means misses of the TLB | `malloc` with huge pages asked for: 9.17 ms against 9.22 |
| the interpreter, which was built without profile-guided optimization | Debian's took 6% less. No figure here uses it |
| framing WebSocket messages by hand | at most 6%, for a second copy of a library's job. Not built |
| steering the collector | it takes 4% at 22 a second and 11% at 90. Its settings belong to the application, and the bench keeps the defaults |
| a Take for each workflow | 2% of the profile |
