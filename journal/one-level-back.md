# A release knows one older level

**Levels 3 and 4 are gone. Their data goes by way of 0.4.0, and what reads their rows and keys stays.**

## The problem

At 0.4.0, 115 files kept the rules of two old levels, in 3,895 lines, and about 330 other lines asked which level was in force. Nineteen of the last 465 bugs were in those rules, or in serving old workers.
Two could not be fixed while those stayed: [a stage on an old worker](bugs/old-workers-stage-drops-the-alarm.md), and [a statement of 0.2.0](bugs/level-3-statement-is-lost-unnoticed.md). Each later change to the lane or to promises would have had to keep three sets of rules.

## The options

| option | verdict |
| --- | --- |
| keep every level | The cost grows with each release |
| each release contains the earlier programs, and hands over at a checkpoint | One set of rules. But each program adds 88 MB, an upgrade pauses commits, and the new code cannot be tried on one node first. Not built |
| migrate an old checkpoint, and replay no old entry | The log after that checkpoint has confirmed commits, and only the old rules can apply those |
| **know the level before, and send older data by way of the release that knows it** | Chosen. The upgrade from the last release stays rolling. One from further back takes two steps |

## Leaving old data alone

The state machine always stopped at a level that it did not know. But it is loaded beside Raft, so the replica could vote and write first, and `restore` and `recover` ended in a panic.
A replica now reads the one row with the level before it starts. A disk that has never had a checkpoint still stops only at its first entry.

An older release saves a new level only with its next checkpoint, some seconds after `upgrade finish`. So a node that is killed just then has an old checkpoint, and is refused although the advice has been followed.
Those releases cannot be mended. The refusal names that case, and the test follows its step.

## How it was deleted

A program replaced 95 predicates by constants, and simplified the syntax around them. The rest was done by hand, with a list of the names that had lost their last caller. About 3,300 more lines went than came, besides the tests.

| stays | why |
| --- | --- |
| keys that are an effect's name, strings that are JSON text, spelled digests | An owed effect keeps its key and its meaning |
| traces with no resources or no target | They last as long as their ids |
| submissions that are still in memory, links to effects that ended out of turn | They are in old rows |
| losses that are not ordered | 0.4.0 may still be replaying one beside a new node. `upgrade finish` waits for them, so they go with level 5 |

The renewals of holds, 800 lines, could go only because 0.4.0's `upgrade finish` waits for the last one. A checkpoint that still has one is refused.
An attempt that has been paused since 0.2.0 undid one of its calls now fails, where 146 lines judged whether it had seen the trace.

Of 25 seeds of the simulator, 22 kept their traces, and three differed only by a deleted field in a command. The simulator runs at level 6. At level 5 the evidence is the upgrade under load, in which old and new replicas compare their decisions.

## What we had not expected

- The relay's unit tests had no level, and so had always run at level 3. With permits in force, their log granted none, and one test looped for ever.
- A random test began half of its scripts at level 3. At level 5, one of the same seeds found [a failure that stops every replica](bugs/needless-undo-stops-a-restored-cluster.md). Tests of old rules had been taking the place of tests of the present ones.

## The attempt to break it

A model that had not written it recorded logs with a tap in both state machines, and replayed each through 0.4.0 and through this build. It compared every reply, and the checkpoint's rows after every seventh entry.

| the logs came from | logs | entries | differed |
| --- | --- | --- | --- |
| 0.4.0's scripts, random tests and simulator | 18,202 | 5.3 million | none |
| this build's gateways, held at level 5, in about 200 tests of whole nodes | 717 | 208,000 | three, in the words of one refusal, which is not stored |

Rows were compared regardless of the order of their bytes. A field that one build does not know is kept, but moves to the end of its message. Both suites were cut off by time, so some tests gave no log.

It also followed the changelog on three nodes under load, with a worker of 0.4.0, a guard, promises, hosted functions and a file that is now refused, and put one node back. No workflow failed until the finish.
That found [quotes that fail after it](bugs/finished-upgrade-fails-every-quote.md), and [changes that a busy cluster refused](bugs/busy-cluster-cannot-mend-its-file.md).
The changelog also said to restart first and to make the changes afterwards, although most refusals start with a gateway's restart.

A restored backup of 0.4.0 took no work before `sluice open`, also through a gateway that restarted meanwhile. But [workers could not start](bugs/closed-cluster-stops-its-workers.md).
Withheld commits, the refusals of old data and of old workers, and short disks were only read. Nothing was found there.
