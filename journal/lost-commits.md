# Commits that a database has lost

## The problem

A standby that was 1 s behind was promoted under 300 workflows a second. About 270 workflows had been charged and mailed, and had no rows. The lane stopped, but its message
had two counts and no name, and the workflows that it parked were all other ones. A lost reversible or irreversible statement was not noticed at all, since the lane's count does not cover it.

## Where to remember the commits

Only the last was built.

| option | cost for each commit | why not |
| --- | --- | --- |
| wait for the standby ourselves | a round trip to it | that is synchronous replication, which the operator has chosen not to have |
| in the lane's relay | a pointer | a zone takes the relay and the primary together |
| read them back from Raft's log | none | it is cut at each checkpoint, differently on each replica, and the state machine cannot read it |
| keep each until `pg_stat_replication` shows it shipped | a query for each batch | it needs `pg_monitor`, does not list the standby that is cut off, and does nothing for a restored backup |
| a row of the state for each commit | an allocation, an insert and a tombstone | 100,000 more rows for the collector and for Pebble |
| **encoded pages in the replicated state** | a copy: 0.2 µs and no allocation (`BenchmarkAppend`) | chosen |

The tail holds 32 MiB, which is 140,000 entries with 200 bytes of steps, or 47 s at 3,000 a second. Each page lists how far it reaches in each lane, so the orderer answers an audit
without decoding anything, and a gateway that finds a healthy database makes two small queries. A dropped page leaves its reach behind. That is how a loss can say by how many numbers it goes beyond the tail.
A short limit of time would be wrong: the standby may be promoted hours after the primary has died.

A statement outside the lane costs one more small command, since it may be settled in a home that the orderer's tail never hears from. It is looked up by its key in `sluice_calls`.
Positions in the WAL would need no list of keys, but the point at which a timeline forked is not shown to an ordinary role once the server has restarted.

## The replay

A lost commit becomes a parked effect, so `sluice parked`, the console, the alert and `resolve` needed almost nothing. An intent already carries all that its run read, so the driver's
`Decide` is the replay, on a lane of its own. That gave "at most once" and "only if what it read holds" for nothing, and it is the same code for folded batches and for triggers.

- **One at a time.** In a batch, a verdict of "busy" is final for its number while later intents go on, so a lock held for a moment would reorder the replay, or make its followers stale.
- **The old lanes are closed and read again first.** An operator who has gone back to the old primary would otherwise apply everything twice.
- **What a replay finds to be there can be lost again.** A test failed once with "found" in place of "replayed": its gateway was still on the old primary, 250 ms behind the one that had noticed the loss.
  The workflow would never have been named again. It now goes back into the tail, and a replay first gives its gateway 3 s to reach the server that was audited.
- **Statements are named, and not replayed.** A lost `INSERT` may have had its undo, a `DELETE`, run on the new server. To replay it then would leave a row of an aborted workflow.
- **A replay that is lost in turn is only named.** The server that lacks it may be the one that has the original.
- **A participant that was only read** keeps no record of the intent, and so looks as if it had lost it. The orderer never looks into steps, so the gateway decides what is lost.

Writing this down found an older hole. A verdict counted from any relay, since a database gives each number one verdict. Two servers need not. An old relay's "accepted" could commit
a workflow that the new server had found stale, and the counts would then agree. From level 4 only the present relay's verdicts count. Its predecessor's are recalled, as after a crash.

I had seen the other half of that hole too, and taken it for too rare to matter. Seed 17000000001864 hit it within the first thousand. A late request reached the new server, which knew neither the
later grant nor that the intent had been found busy, and accepted it. The workflow's writes were applied twice. The database's fence is lost with its commits, so the log must stand in for it:
a relay now asks the log whether it still has the lane before it first uses a server. That is one round trip for each grant and each failover.
The simulator's requests now also end with the server that they were sent to, as a connection does. That seed's request would not have arrived for that reason alone, so the rule has tests of its own.

## Results

The same failover, with everything on three cores, one run each. Each ended with every row, charge and mail right.

| | lost and named | the replay took | refused attempts |
| --- | --- | --- | --- |
| `retry` of each in turn, before runs were held at a stopped lane | 293 | about 70 s, with 256 other resolutions | 187,000 |
| `sluice replay` | 299 | 26 s | 534,000 |
| the same, and a stopped lane asks its callers to wait 2 s | 290 | 3.5 s | 53,000 |

I first blamed the 26 s on going one at a time, and began to design batches. But an idle cluster names 1,500 lost commits in 0.15 s and replays them in 4.7 s. The cores were full of refusals.

## What is left to a person

If a coordinator loses a joint batch that a participant has committed, and the verdicts had not reached the log, nobody knows which of the batch's intents the participant has. Those stay parked in doubt.
It takes a relay that dies with the primary, or an old primary that goes on committing after the promotion.

## Tests

The simulator's seeds from 17·10^12 lose commits again and again, while an operator starts replays that overlap and die. With no other writer every replay must succeed, so the final rows must equal those of the serial order.
Their first version also changed the configuration. About one seed in fifty then failed, and each that I read had a commit that was rightly kept back because its collection had changed.
The serial order cannot express that, so those seeds change no configuration, and `TestLostCommitsAreNotReplayedIntoAnotherTable` has the case.

`checkNothingIsLeft` in `internal/txn` now allows the tail's rows, as it does outcomes. It still refuses the row of an open loss. `TestTheTailIsBoundedAndKnowsWhatItHasForgotten` checks that the pages go in time.

The scripts in which a stopped lane refuses a run now also show "retry after 2000 ms".

## The attempt to break it

Twelve Python clients moved money within and between two databases, on real processes. Each run compared the clients' answers with every entry, balance and shipment.
A standby was cut off for 2 s and promoted, while its primary was killed or went on committing. Some runs also killed both gateways, or killed one during the replay, or failed over again during it.
There were seven runs before the fixes below, and eight after. No lost workflow went unnamed, and none was applied twice. Twelve runs ended with every row right.
The two second failovers left 38 and 40 lost replays to a person. One of four runs whose old primary went on committing left three workflows in doubt, two of them half-applied.

So random faults found no wrong answer. Reading found three, which `internal/node/lost_halves_test.go` then showed on real servers.

| what happened | why | the rule now |
| --- | --- | --- |
| The same five units were sold twice | A lane's count shows only that lane's losses, and the audit raced the other lanes. Even a logged loss stopped no intent that was already in another lane | A relay audits each server before its lane uses it, a participant's too. A loss stops every lane that has an intent for that database |
| A workflow committed with no row in either database | Its verdict was held for a participant, so the tail lacked it. The coordinator lost it, `Finish` rolled the subordinate back, and the log took that for "finished" | The relay also checks that the coordinator still has the number. Verdicts that reach the tail late cause another audit |
| A participant's half was applied again | The coordinator lost a batch that was not yet logged. The participant was down too, so the new server answered "busy", and the workflow was sealed again | The log remembers which server gave a lane's last verdict. The first batch on any other needs every participant's vote. That workflow is now parked in doubt |

The first did not show with 100 buyers and an undisturbed audit, so its test delays the audit. The last takes one zone that has both primaries and the relay.
For that we first meant to forbid "busy" for every intent that a relay inherits. But the loss of a gateway and a participant would then hold up the coordinator's own workflows.
They now wait for a silent participant only if a joint intent is in the lane's first batch on a server.

There was also a false alarm. A write to a collection that had since been renamed was charged to every database of its workflow, so one that had only been read seemed to have lost it, and was stopped.
Such an entry now counts in a participant only if that has lost something else. If it has lost nothing else, its vote stops the lane at the next joint intent, but nobody is named.

A participant's `url` that named an empty database stopped its commits. With the old `url` back, the replay found all 34 workflows and repeated none.

The second reading of the tests:

- `checkNothingIsLeft` had become looser than it needed to be. The scripts now run on for a second beyond the tail's day, and only the tail's single row may be left.
- The simulator's two changes are sound. With changes of configuration put back, 5 of 250 seeds failed, each on a commit that was rightly kept back.
  A request cannot outlive its server's connection, and the rule that seed 17000000001864 found has its own tests. But those seeds have one database, which is why they missed all of the above. That gap remains.
