# any-change-stops-a-replay: after any change of the configuration, a lost commit that had searched or read with SQL was not replayed

Found by the simulator, in six of 6,000 [mixed seeds](../mixed-seeds.md).

## How it showed

A workflow searched a database and committed. A failover lost that commit, and the operator changed something else in the configuration. `sluice replay` then stopped at the commit, and said that the search's tool had been "dropped or changed".

## Cause

The replay asked whether each step's route still had its terms. The log keeps routes only for tools that change something, so a read always counted as dropped.

## Fix

A read is replayed if its tool still exists and still only reads. The database checks that it gets the answer that it had, as it did before.

## Cost

A read whose SQL has changed, and which happens to give the old answer, no longer stops the replay.

## Wrong guesses

We first took the message at its word, and then blamed the checker for asking about `find` where the database is sent `scan`. All six seeds still failed with that mended.

## Tests

Seed 50000000301252 in `TestSeedsThatFoundBugs`.

**The attempt to break it,** by a model that had not written it. After a real failover and a change of the configuration, a lost commit with a SQL read was replayed. One that had only read that database before a deciding call was not: kept-read-stops-a-replay.
