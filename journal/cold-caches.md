# A gateway and a Go worker wait for memory

**The Go workers' aim is about met, and the runtime's two are missed by far.** At the full rate the workers use 0.38 to 0.42 of 7b7186fe's CPU, the runtime 0.92 to 0.94, and with `--durable` 0.84 to 0.89.

`tidewater.toml --for 30s`, of which 20 s are the warm-up, on a 32-core AMD EPYC VM that ran nothing else. The versions took turns. No run had a violation or a failed workflow.
Each cell is 7b7186fe, then 5f7dd29c, in ms. The CPU is for each commit after the warm-up.

| seed | gateways | replicas | the runtime's ratio | workers | ratio | median added wait | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 822301 | 1.53, 1.44 | 0.84, 0.78 | 0.94 | 1.93, 0.81 | 0.42 | 14.7, 14.0 | 29.8, 26.7 |
| 822302 | 1.67, 1.58 | 0.88, 0.82 | 0.94 | 2.16, 0.85 | 0.39 | 15.6, 14.4 | 30.2, 26.1 |
| 822303 | 1.67, 1.53 | 0.85, 0.79 | 0.92 | 2.14, 0.82 | 0.38 | 15.4, 14.2 | 29.4, 26.1 |
| 822301, `--durable` | 2.26, 1.97 | 1.44, 1.25 | 0.87 | 2.69, 1.06 | 0.39 | 23.2, 20.3 | 49.6, 36.6 |
| 822302, `--durable` | 2.25, 2.02 | 1.44, 1.25 | 0.89 | 2.77, 1.08 | 0.39 | 30.4, 20.0 | 70.5, 39.0 |
| 822303, `--durable` | 2.29, 1.93 | 1.46, 1.21 | 0.84 | 2.74, 1.05 | 0.38 | 30.4, 20.2 | 71.3, 48.4 |

Over each seed's two runs, the VM waited for its host for 2.6, 34 and 23 core-seconds with the old code, and 1.5, 2.9 and 2.3 with the new. **So only the first seed is a fair pair,** above all for the waits.
The report's overall "CPU per commit" gives the workers 0.45, 0.42 and 0.41, which is just short of their aim, and the runtime 0.95, 0.96 and 0.93. The stubs' CPU also fell, from 0.69 to 0.50 ms, so part of the workers' gain may be the lab's.

## At a fifth of the rate

Here the Go workers use three quarters of the CPU, the runtime as much as before, and with `--durable` 0.94. Without `--durable` a gateway uses 6 to 18% more.

`tidewater.toml --gateways 1 --for 30s`, with a warm-up of 12 s, at `--scale 0.2`, or 0.12 with `--durable`. The two versions took turns on four cores of a shared VM, which the runs nearly filled. No run had a violation.
Each cell is 7b7186fe, then 074ee982, in ms for each commit.

| seed | gateway | runtime | ratio | workers | ratio |
| --- | --- | --- | --- | --- | --- |
| 23113 | 1.18, 1.39 | 3.28, 3.56 | 1.09 | 1.07, 0.82 | 0.77 |
| 12197 | 1.05, 1.17 | 3.20, 3.25 | 1.02 | 1.10, 0.80 | 0.73 |
| 21842 | 1.07, 1.13 | 3.06, 3.15 | 1.03 | 1.04, 0.78 | 0.75 |
| 23113, `--durable` | 1.82, 1.74 | 5.52, 5.30 | 0.96 | 1.76, 1.41 | 0.80 |
| 12197, `--durable` | 1.87, 1.60 | 5.54, 5.10 | 0.92 | 1.76, 1.37 | 0.78 |
| 21842, `--durable` | 1.75, 1.76 | 5.51, 5.20 | 0.94 | 1.72, 1.32 | 0.77 |

In one more pair, side by side under `perf`, the new gateway used 5% more. No function of ours explains a tenth of that. Keys as UUIDs, rates and the checks of answers have each added a little, and together more than the changes below took away.

## The problem

A submitted workflow cost the runtime 3.3 ms. On `real-day.toml` a commit took 2.6 ms in the gateways and 1.7 in the Go workers, which filled 32 cores.
The aims, against 7b7186fe, were 0.65 of the runtime's CPU, 0.55 with `--durable`, and 0.4 of the Go workers'.

## The roofline

A bare program exchanged one workflow's messages over real sockets, with no logic, at 1,000 workflows a second in each process.

| µs for each workflow | gateway | worker |
| --- | --- | --- |
| the real one, at 7b7186fe, without a stack trace for each step | 1,200 | 760 |
| bare, with goroutines | 500 | 480 |
| bare, on one epoll thread | 310 | 125 |
| that, with multiplexed services, and writes once a millisecond | 140 | |

The plan had four steps for the gateway, with these estimates: arenas and a wheel of deadlines 140 µs, binding and parsing 100, event loops 190, and an HTTP/2 client of our own 160.

## Where the time is

`perf` sampled one gateway and one process of workers, at 300 to 600 workflows a second on four cores of a shared VM. After the changes below:

| share, % | gateway: `tidewater.toml` | with `--durable` | `real-day.toml` | worker: `tidewater.toml` |
| --- | --- | --- | --- | --- |
| reads and writes of sockets | 27 | 27 | 22 | 15 |
| Go's scheduler and poller | 11 | 9 | 9 | 23 |
| allocation and collection | 9 | 10 | 11 | 9 |

The other half is in hundreds of functions, and their instructions do not explain it. Some eighteen lookups in a map of a dozen tools took 28 µs of a worker's workflow, or 1.5 µs each.
A workflow sleeps for 50 ms or more between two events. By then the core's 1 MB of cache has been overwritten many times, so **each pointer that it follows is a trip to memory.** That is inferred from the samples, since the VM has no hardware counters.
What pays is fewer objects touched for each event, and fewer events.

## What each change gained

The machine's speed moved by a third between runs. So a change is judged by its share of its process's samples, by a count, or by two clusters side by side with one seed.

| change | gain by itself |
| --- | --- |
| The answers to recorded steps, and to a patient Begin, go with the next response | side by side twice: 1 write in 25 less; gateway −7% and −1%, workers −1% and −4%. The replicas, unchanged, also fell by 5% |
| A watch and a Take share the next command's write | 2 writes in 25 less in the gateway, and 11% fewer in the replicas; side by side once, −6% in both |
| The SDK: keys without `fmt`, a list and a ring for four maps, one lookup of a tool, no pass over earlier calls, reused goroutines | side by side twice: workers −10% and −8%, and 43 to 36 kB. Keys 4.0 to 1.8%, maps 8.8 to 4.4, stack growth 2.1 to 0.3 |
| The quick check of arguments knows objects, lists and choices | the full check, 3.5% of a gateway on `real-day.toml`, is gone; 0.7% is left |
| PostgreSQL's sockets do not wake Go's monitor, and loads reuse goroutines | the monitor 2.2 to 0.8%, and stack growth 2.6 to 1.8 |
| A watch has a goroutine of its own. Go shrank the stack of a reused one, and the next call grew it | stack growth 1.6 to 0.1%, less 0.5 for ending the goroutine |
| One timer for an attempt's calls, and a write's deadline that seldom moves | 1.8 to 1.2% |
| No regular expression for an answer's type | 0.6% before; not measured after |
| One attempt in sixteen yields as it starts | not measured by itself |
| Bloom filters for the recent writes | no CPU. At 4 million writes in 17 s, 97% of cold reads stay cold, where the maps would be full and none would |

Two changes are **the lab's gain, and not the SDK's.** With `rtt`, a worker's delayed connection hid its socket, and slept on a thread of its own. It now waits in the poller, and lets writes gather for up to 0.2 ms, which lengthens the round trip a little.
Side by side on `real-day.toml`, the second alone took the workers from 1.95 to 1.60 ms.

**An idle local gateway** logged 23 commands a second, and now logs 5. With one replica it made 73 writes a second, and now 46. The rest are the pings that find a dead link within a second, and we left them.

## Wrong guesses

- That the answers to steps were three or four writes of a workflow. Most had found company within their 50 ms already.
- That the program's code missed the TLB. The kernel had already mapped it in huge pages, as it had the heap.

## Not built

| option | why not |
| --- | --- |
| event loops | The scheduler and the poller together are 9 to 11% of a gateway, and a loop keeps the system calls. TLS and the fault tests' network need a `net.Conn` |
| an arena for each attempt | Go has none, and answers outlive their attempts in receipts, details and the leader client |
| the SDKs answer blind writes to tables | About 3.5 of a `ship`'s 10 requests on `real-day.toml`: by estimate 8% of a gateway and 13% of a worker. But a column's type can refuse such a write, and today the call is told so. This is the largest step left |
| a gateway naps in place of polling, so that events come in batches | It would add a quarter of a millisecond to each of some fourteen hops |

## Changed tests

- `client/patient_test.go` expects `answer_may_wait` in a patient Begin. Two tests in `apiserver/session_test.go` give their open attempts an `Attempt`.
- `TestAClientThatFindsOnlySlowGatewaysSettlesOnOne` failed 7 times in 300 under `-race`, before these changes and after. Its scripted gateway could answer a Begin before the function had returned, which rightly makes the next one patient. It now waits for the function.

## The attempt to break it

A second reader found those tests as strict as before. Nothing below showed a fault.

| what | how it was tried |
| --- | --- |
| the quick check | `FuzzFastCheckOfAnySchema`: 200 random nested schemas, with 100 values each, against the full check |
| [large values](interfaces.md) | the old and the new checks agreed on 196,517 random Go values and 17,955 Python records |
| bodies and answers over HTTP | the old and the new code agreed on 11 odd texts |
| TypeScript's pause | 40 pauses, in 32 of which a proxy cut the stream at the step or at the question. No step was paid twice |
| lent commands | a build that wipes all that it has lent after each batch gave the same traces in 120 simulator seeds of ten ranges |
| `answer_may_wait`, the Bloom filters and reused effects | only read, and run in the outside trials and the simulator |
