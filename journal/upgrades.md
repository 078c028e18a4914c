# Upgrading without stopping

**The log has a protocol level, and a release knows its own and the one before.** An operator restarts the nodes one by one, may put any back, and then raises the level with one command.
Our first test of this could not fail, so replicas now also compare their decisions every second.

## The problem

Replicas agree only because they run the same code on the same log. A release that changed any rule had to be installed on a stopped cluster.

## The options

| | |
| --- | --- |
| log the leader's results instead of its commands | Followers would need no rules. But a workflow's commands take 1.4 kB and the rows that it changes several times that, and the log is part of the ceiling. Not built |
| a flag for each new behaviour | Any mixture of flags would have to be tested. Not built |
| raise the level by itself, once every node is new | The last restart would end the chance of going back, before anybody had watched the new release. Not built |
| **one level, raised by a command** | chosen |

The gateway that takes the command asks every replica of every group, and the leader for its gateways. That check cannot be atomic with the log, so the state machine has the last word:
a replica stops at a level that it does not know. It does so with an error of its own kind, because `sluice recover` would otherwise offer to leave that sound entry out.

## A test that could not fail

`sluice bench --upgrade-from` upgrades eight nodes under load, puts one replica back, sees the switch refused, and finishes. Level 2 has a real change, [the repair that claims nothing](cliffs.md#fixed-a-dry-account-made-a-queue-on-a-record), and the workload provokes it.
To try the test, we built that change without its condition on the level. **The run passed, with 0 violations.** The new replica had disagreed with the others for 20 s, but the checker sees only what leaders do.

A production cluster would be as blind. So the orderer now keeps a hash of its decisions. The leader's goes to a gateway with a heartbeat's reply, and comes back through the log, where each replica compares it with its own.
That costs a multiplication for each decision and no message. With it, the faulty build stopped replica 1, and the sound one passed. Homes decide nothing, and have no such hash.

## Folding level 2 away

Level 3 was released as 0.2.0, at 7b7186fe. Its 160 conditions on the level were in 79 files. A small program replaced each by a constant and simplified the syntax tree.
With the migrations and their tests, 902 lines went and 363 came. Nine seeds of the simulator, from all five of its ranges, kept their traces.

Three conditions had a second meaning. Before its first gateway has joined, a group is at level 0, which is also "below 3". A stored log must replay
as it ran, so those now say so. From level 4 an old rule is kept in `level3*.go`, behind a predicate with a name, and the next level deletes the files.

The tests that only showed what level 2 did, or its switch, went with it. `TestWhatEarlierReleasesStoredOpensWhole` replaces `TestWhatThePreviousReleaseStoredGoesOnWorking`.
It builds both releases, kills each, and looks for records, outcomes, submissions, and parked and owed effects, from a checkpoint and from the log.

A second reader found two things that had gone with those tests and still hold. A change of the configuration names a workflow that is still committing under the last one,
and a function that 0.1.0 stored may be declared again without the newer statements. Each has a test again. The other changes drop only what level 2 did, or start one level higher.
