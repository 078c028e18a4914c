# The hot record's cliff

**The problem.** Exact overwrites of one record go one at a time: a commit, a repair sent to the next worker, its seal, a round of consensus.
At 150 a second that must take under 6.7 ms. Between machines 1 ms apart, three of ten runs of `hot-exact.toml` fell to 93 to 135 commits a
second and stayed there, while the other seven had a p99 of 0.1 to 2.8 s ([race.md](race.md)). We blamed the round trip.

**That was half of it.** A round trip that is a little too slow would lose a little. But each hand-over woke every waiter, validated
it, found it stale, and put it back behind the new holder. So a hand-over took the longer the longer the queue was. Once a pause had let a queue
form, the record was too slow ever to work it off, and the state machine's one thread did little else.

## What we changed

Seals that wait to overwrite a record that they read stand in one queue, by ticket. Only the oldest is woken (`txn/turn.go`, 9ad6aff).
The rest name no holder, which would hide a deadlock, so a try that anybody waits for does not follow: see the script
`deadlock_with_a_follower`. The price is that an overwriter whose value is still good waits its turn, and no longer overtakes stale ones.

The workload has one shape, `["get hot", "rewrite hot"]`, with pauses of 50 to 200 ms, stubs of 5 to 20 ms, no second tries and two gateways, for 35 s.
*Delayed* puts a proxy that holds data for 0.5 ms each way on every link but the stubs'; it was a patch for these runs only. The machine was a quiet one
of 32 cores, with the four workloads side by side. Ranges are over three runs, taken in turn, all with 0 violations.

| | wake all | wake one |
| --- | --- | --- |
| loopback: highest step held, of 200, 350, 500, 650/s | 350 | 500 |
| commits/s, offered 650 | 141–159 | 490–519 |
| commits/s, offered 1,400 | 129–161 | 415–440 |
| 400/s, after 3 s at 1,600/s | never recovers: 160–180/s, and 60% fail | p50 back at 10–13 ms within 17 s |
| delayed: commits/s, offered 150 | 129–142 | 147–148 |
| commits/s, offered 240 | 97–105 | 149–154 |
| 150/s, after 3 s at 600/s | never recovers: 100–113/s, and 28% fail | 145–156/s, under 1% fail, but waits stay at 2 to 3 s |

**The cliff is gone, and the ceiling is not.** Past its limit the record now goes on at about its limit. That is 2.0 ms a hand-over on
loopback and 6.6 ms with the delay. So between machines 1 ms apart, 150 a second still has no slack, and a queue drains very slowly.

## What we did not build

A hand-over crosses three links, there and back: leader to gateway, gateway to worker, and leader to follower. The two figures above make that about 1.5 ms each with
our delay. These gains are estimates from that, and were not measured.

| idea | with the delay | why not |
| --- | --- | --- |
| a follower that has the entry tells the gateway, without waiting for the leader to hear | saves half a crossing: 170/s | followers would apply what they do not know is committed |
| a chain: the leader gives the next waiter the last one's value before that is committed | saves a crossing and a sync: 200 to 250/s | see below |
| the same chain inside one gateway | saves two crossings and a sync: 300 to 400/s | the same, and only for waiters that share a gateway |

Validation by value would keep a chain serializable. But the workflow's function would run on a value that may never be committed, and no value is
shown before it is on a majority. A re-run is not sealed off from the world: it may ask a model, make a reversible call, write to its own log, or
return an error that ends the workflow. Each of three SDKs would have to stop it at the first of those that it can see, and it cannot see them all. That is a weaker
promise for a factor of two, with a ceiling still.

While that promise stands, a function that Sluice cannot look into needs one round of consensus for each overwrite. The way round is to say
less: a bounded add does not queue at all.
