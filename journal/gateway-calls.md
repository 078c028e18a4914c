# What a call costs the gateway, and which calls need not be asked

**The gateways' CPU fell by a tenth at the full rate, where the aim was a third to a half.** One later change, a put after a get, has not been timed there.

## The problem

On `real-day.toml` a commit cost the gateways 2.6 ms of CPU and the Go workers 1.4, and a first run's calls took 26 ms against a limit of 11 ([where the time goes](where-the-time-goes.md)).
A `ship` asked nine calls. Only four need an answer from outside: `get`, `check`, `quote` and `charge`. The other five are writes to tables.

## The roofline

A gateway that only exchanges the messages takes about 0.5 ms with goroutines ([cold caches](cold-caches.md)), and a write to a socket costs 12 to 25 µs here. The profile is flat: sockets 27%, allocation and collection 13%, the scheduler 9%, and no function of ours has 1%.
So the time follows the number of events and the bytes that each touches.

## Writes to tables

An SDK could already answer a call that cannot fail. But whether a table takes a write depends on its columns' types, which only the database knows, and which can change.

| option | verdict |
| --- | --- |
| answer every table write, and let a misfit fail in a repair | The least code. But a model would go on for many steps before it heard of its mistake |
| put the rules in the Welcome | A gateway has described no table when its first workers connect, and an `ALTER` would need a new stream |
| offer the rules with an answer, for ten seconds | A timer in each SDK. It also needs a second signal for a run whose write could fail for its place, as behind a deciding call |
| **offer them with an answer, under an edition that each answer repeats** | Chosen. One number says both that the rules are current and that this run may use them |

The rules are the tool's schema, narrowed to the columns' types. They are offered only after one call of the tool has passed `FitsAnyRecord`, so what holds of the whole table is judged in one place.
An add with a bound takes the headroom of a check, as in other stores. A run's first call to a database is always asked, since it may have to wait.

We believed at first that this left a `ship` four calls. A count of the messages showed 5.1 for each workflow, where 3.7 were due.
The inventory has a column `site` that is `NOT NULL`, so its puts could not create a row, and none was offered. Now such a put is answered if the run has just found its row.
An add to that table is still asked unless it follows a check, since it must fail at the call if the row is missing.

**Not covered:** puts with decimals, times, JSON or nulls, for which a rule would need a pattern each, and collections of documents.
The simulator takes none of these shortcuts, since its adds have no schema and its records no columns. Scenarios play them through all three SDKs on PostgreSQL.

**Two mistakes.** The first form had a rule contain its members' rules, and the gateway's screen of messages followed that type for ever.
The second landed: the gateway read an add's tag 0 as "OK, null" even for a blind add, whose tag is 0. Only the simulator has those in a lane, and its repairs never ended.

## The rest of a call

No allocation had over 4% of the bytes, or 3% of the objects, but for the first row. Shares are of the gateway, from profiles at 450 to 600 workflows a second.

| change | its share before |
| --- | --- |
| A question that makes no request keeps its retry loop on the stack | 7.7% of the bytes, and 1.3% after |
| Two databases are compared once for an attempt, and not for each pair of its calls. The list of calls is not copied for each loop | 1.9% of the CPU |
| An add splices its number, and a write's members are parsed less often | 2.6% of the CPU in the checks of writes, 1.5% in adds |
| A table's reach is looked up without formatting a key, and a decider's name is made once | 1.6% of the CPU |
| An operation is not copied for the seal, a signer keeps its buffer, and a Take is not cloned by reflection | 3% of the objects |

**A survey is renewed ahead.** What a table's write may reach is asked again each second, in three round trips. Every commit on that gateway waited for it, table after table, and so did a popular row's turn.
A survey that is in use is now asked for an eighth of a second early, so it is no older than before.

## What they gained together

`real-day.toml` for 28 s at 3,000 a second, on 32 cores, three runs in turn. The candidate had the first form of the shortcuts, the shared timers below, and all of the table above but its last row.
The host kept the VM waiting for 158 to 277 core-seconds in each run, so the waits are good only for comparing. No run had a violation.

| for each commit | 4170ca51 | with the changes |
| --- | --- | --- |
| the gateways' CPU, ms | 2.50, 2.50, 2.53 | 2.19, 2.27, 2.24 |
| the workers' | 1.44, 1.39, 1.36 | 1.23, 1.29, 1.33 |
| the gateways' writes | 19.7, 19.7, 19.9 | 16.5, 16.7, 16.8 |
| their kB allocated | 141, 138, 138 | 120, 120, 120 |
| the first run's calls, median ms | 129, 78, 73 | 57, 46, 35 |

## Savings that delay a message

An earlier study measured three more at 900 a second, with no regard to the wait: a gateway writes to the leader every 5 ms (replicas −0.21 ms), a table's loads leave 5 ms apart (databases −0.17), and a Take goes with the next request (within the noise).

Runs on a shared machine differ by more than that. So 8510db9c flips each switch once a second, in patterns that are orthogonal, and its `exp.py` compares the seconds.
This is one run of 80 s at 330 a second, through one gateway on four cores. CPU is in ms for each commit, waits are medians in ms, and the errors are standard errors.

| by itself | CPU | wait | verdict |
| --- | --- | --- | --- |
| the shortcuts for tables | gateway −0.17 ± 0.03, workers −0.15 ± 0.02 | five round trips fewer for a `ship` | kept |
| loads 5 ms apart | databases −0.12 ± 0.04, gateway −0.06 ± 0.04 | +2.3 ± 0.2 for each of a `ship`'s three reads | not kept |
| every command waits up to 5 ms | replicas −0.45 ± 0.04 | a submission +2.1 ± 0.1, a commit +0.9 ± 0.6, and a repair's as much | not kept |
| a Take goes with the next request | gateway +0.01 ± 0.04, workers +0.01 ± 0.03 | none seen. A lone worker could miss work for 250 ms | not kept |

The day's median was then 62 ms against a target of 60, so no delay could be paid for. And both savings shrink as the load rises, when they would matter.
At 3,000 a second the replicas make 3 writes for each commit, against 14 in this run, and a table's loads wait for two places and so gather by themselves.

Two such runs before it, on a more crowded machine, had errors larger than most of these effects. **It was not run at the full rate,** and no popular row's turn was timed.
The same commit has switches for two more threads in a gateway or a worker, and for loads that never wait. Those could trade CPU for a shorter wait, and have not been run.

## Not built

| option | why not |
| --- | --- |
| a load in one statement, without its rollback and reset | `pgbench` took 45 µs for the five statements and 36 to 43 for one. The others keep a policy that was just added from leaving anything in the session |
| no second read, which finds the socket empty | Go forgets a socket's readiness between two reads, so it needs a coroutine for each connection. All reads together are 5.5% |
| the long timers of many attempts share one of Go's | Built in e3f4b649, and taken out. Go looks at all its timers after any reset, which one profile put at 1.9%. On 32 cores that was 0.6%, both before and after |
| profile-guided builds | An earlier run gave 2.42 ms against 2.45, and every build would compile all dependencies again |
