# What a call costs the gateway, and which calls need not be asked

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

**Not covered:** keys of several columns or of UUIDs, and puts with decimals, times or JSON. A rule would need a pattern for each.

**Two mistakes.** The first form had a rule contain its members' rules, and the gateway's screen of messages followed that type for ever.
The second landed: the gateway read an add's tag 0 as "OK, null" even for a blind add, whose tag is 0. Only the simulator has those in a lane, and its repairs never ended.
