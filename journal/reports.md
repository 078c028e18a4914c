# A report must not stop order intake

## The problem

A job ran `SELECT id FROM shipments WHERE state = 'booked'`, asked a model, and mailed a summary. It had truthfully declared `resources = ["shipments"]`.
Orders kept arriving, so it was stale at its seal. Its repair claimed the table, and asked the model again. With a model of 20 s the worst order waited 20.06 s, where it had been 24 ms.
The only way round was to hide the query from Sluice.

## Which run may commit as of its reads?

The tempting rule is to backdate the report: give it its place in the serial order at its reads. A model played 67,500 executions of each case beside three short workflows.

| the run | serializable in real time | promise 4 | order of mails |
| --- | --- | --- | --- |
| no effect, reads at one moment | yes | yes | yes |
| no effect, reads at two moments | **no** | | |
| mails | yes | **no** | **no**, under a shared key |
| writes a row that only it writes | **no** | **no** | |
| **a snapshot, and then a workflow that writes and mails** | yes | yes | yes |

A run reads "order open", another cancels the order and mails, and the first books as of its read. Sluice cannot tell that booking from a summary.
So the author must say which reads are only input, and those become a workflow with no effect. Promise 4 now says that such a run conflicts with nobody, as was true of a decline already.

## How a snapshot reads

| option | result |
| --- | --- |
| an ordinary read-only workflow | the worst order waited 31 ms on a small table, but **1.17 s** with two million rows at 500 orders a second. The query runs under a claim, and then again in the lane |
| a mark on each call, within the caller's attempt | not built. Every SDK's cache of records, its shortcuts and its transcript would have had to know of the mark |
| **a workflow of its own on one `REPEATABLE READ` transaction,** and otherwise an ordinary one | below. To an SDK it is a step around a nested run |

Whatever goes wrong with the transaction, the answer is the same: the snapshot is validated as any run is. That works because a read of the transaction is also a good ordinary fact.

`BenchmarkOrdersBesideAReport` has 500 orders a second, two million shipments and a model of 20 s. Three replicas, two gateways, PostgreSQL and the load shared three cores of a machine whose other cores and disk were busy.
The forms ran in turn, and each column is one round.

| the orders' p99, in ms | 1 | 2 | 3 | 4 | 5 | 6 | 7 | median | model calls |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no report | 32 | 16 | 28 | 19 | 22 | 146 | 27 | 27 | |
| `tx.snapshot` | **1,598** | 22 | 40 | 21 | 31 | 32 | 34 | 32 | 1 |
| `isolation = "snapshot"` | 29 | 32 | 35 | | | | | 32 | 1 |
| `isolation = "claim"` | | | | 19,957 | | | | | 2 |

The aim was twice the p99 without a report. `tx.snapshot` met that in six rounds of seven, and the tool's `isolation` in two of three, with 2.04 in the other.
**The stall of 1.8 s in the first round is not explained.** It did not recur, and the machine also gave 146 ms with no report. The benchmark now says when its worst order was due, which would tell a stall during the report's reads from any other.
It has not been run on a quiet machine.

### Where the starting design changed

- **It is recorded as a step is, and not as a pure one.** A closure has no input by which to know it. In `customer = get(...); snapshot(orders of customer)`, a repair would have been given the old customer's orders.
- **The log vouches for a state when it is opened,** and not at the seal. That needs only a query, and a single call (`isolation = "snapshot"`) has no seal of its own.
- **The state must also have all that the log had decided.** The design only waited for the verdicts that the state was ahead by.
- **A snapshot skips the gate.** Otherwise it would wait for the scope of its own caller, and with `claims = "begin"` it always would.
- **Whether I10 applies is read from the configuration.** The log keeps one position for each resource's last change, so it cannot tell the lane's changes from a pending call's.

### What the simulator found

Its first 60 seeds passed, and 21 of the next 1,500 failed.

| seed | wrong guess | what happened | now |
| --- | --- | --- | --- |
| 31000000100103 | one statement is atomic, so a single call needs only I10 if the log will not vouch for its state | a promoted standby lacked commits. The log had seen no change to the table, and the call showed the old rows | such a call waits for a state that the log vouches for |
| 31000000100919 | a view can stand in for the driver of a read's retry loop | a new configuration replaced that driver, so the read went to the present state, and the snapshot was of two moments | the view is passed beside the driver |
| 31000000101284 | each state of a database is one of the epoch order | intent 6 passed 5, which waited for its participant (I42). The snapshot had 5 and lacked 6 | the log vouches for no state while such an intent ends |
| 31000000100035 | | the workload was wrong: a statement that nothing replays had changed what a lost commit had read | seeds with failovers leave those tools out, as they did before |

The next 2,800 seeds passed, of which the last 800 could also have promises.

## The bound on wide claims

In a model of three looping reports on a table that is always written:

| rule | writers blocked | reports ended in an hour |
| --- | --- | --- |
| none | 100% | 180, the slowest in 60 s |
| a cap of 1 s on each claim | 10% | **0** |
| **a rest of nine times the wait** | 10% | 18, the slowest in 600 s |

The built rule differs in four ways.

- **All that have waited share the next turn,** since claims of readers do not conflict. In the simulator, 50 reports of 3 s came within 100 s. Each was repaired once, all had ended after about 130 s, and orders waited for 11.7% of that time, which ends with a turn and not with its rest.
  One at a time, they would have taken 1,500 s.
- **Width is seen, and not declared.** The log cannot tell `order/7` from `shipments`. A claim is wide while it holds up somebody who uses only a part of it. Those who have read all of it too are its queue, and charging their waits would have cut a busy search to a tenth.
- **A rest holds up only commands that came after it began.** The first idea was a plain "no claim until then". But a seal claims a table in order to drain its intents, that starts a rest, and the seal's own repair would be refused for ever.
- **Nobody waits for a rest while others wait for it.** A reader that had claimed the table could wait for that workflow's pending call, and lengthen the rest faster than the time passed.

**What it costs.** A workflow that needs a wide claim can wait nine times as long as the last turn, and with a time-out of its own it may abort instead.
Workers that take jobs from a search while others insert them get a tenth of the time for their repairs. One turn still stops the writers for as long as its model thinks, which is why a tool that names a whole table must choose.

## What it does not mend

[long-transactions-starve](bugs/long-transactions-starve.md) has a like name, and another cause. There a statement waits for a PostgreSQL lock that other programs pass between them, and no claim is involved.
The same trade would apply, a long turn followed by a rest. But that turn would stop the whole lane, and PostgreSQL could abort the other program as the victim of a deadlock. It stays open.

## Tests

No test was replaced or deleted. Two tests of the MCP server expect one more tool. Those whose read tool names a whole table now say `isolation = "claim"`, which is what they had.

Without the rest, the simulator's orders waited for 84% of the time. Without the wait for verdicts, the first seed to fail is the 195th, so the test names three such seeds.
**No test is known to catch the mutant `snapshot-of-another-server`:** 700 seeds passed with it. The other mutants of `mutants/snapshots.go` have not been run.
