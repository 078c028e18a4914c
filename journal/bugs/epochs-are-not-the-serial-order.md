# epochs-are-not-the-serial-order: a workflow passes an intent that it depends on

**Fixed,** at level 5.

## Who found it, and how it showed

The simulator, in seed 26322400080345. [closing-seeds](../closing-seeds.md) guessed that it was harmless, and that a verdict had been held. Both guesses were wrong.
A model that reviewed the design traced it, and showed the harm on PostgreSQL:

1. A commits in one database, and its half in the other stays prepared.
2. B's search finds A's row. B commits and mails while A is `OPEN`, and gets the earlier epoch.
3. A snapshot that begins after B's acknowledgement lacks A's other half.

## Cause

An intent that waited for a database was set aside, and any seal could pass it unless `conflict` listed a reason. That list had records, statements' resources and ordering keys, and no searches.

## Options

| option | result |
| --- | --- |
| add searches to the list | mends the story above, and not the seed, in which a statement reads a row that another program has changed |
| also compare a statement's resources with the intent's records, as the journal had proposed | fails if the other program changes two rows in one transaction, and the two workflows read one each. They then share no resource |
| a late intent simply keeps its lane's turn | sound. But a lane that asks for a turn at that database and at a third is then ahead of the third's own lane, so an outage spreads to databases that share nothing with the commit |
| **set the intent aside as before, and have every seal that uses one of its databases wait for it at the gate** | sound, and the third database goes on. Chosen |

A promise's second pass does not go through the gate, so `mayReturn` has the same test. A lane's verdicts are applied strictly in order.
The old list is only in `level4_passing.go`, for older logs. An intent that was set aside before the upgrade is passed by nobody after it.

## Tests

The scripts `late_intent_is_not_passed` and `verdict_waits_for_its_participant`, `TestWhoeverFollowsAHeldVerdictCommitsAfterIt` with all three stories on PostgreSQL, and the seed in `TestSeedsThatFoundBugs`.
Three checks asserted passing, and were replaced. The two old scripts still run, at level 4. `TestADatabaseGoesDownInTheMiddleOfACommit` now wants its bystander to wait, and then to commit with the later epoch.
The outside check's rule for D14b excuses a database that shares a commit in doubt.

## What it cost

Availability. While a joint commit is in doubt, its healthy database commits nothing, for as long as the other is down. Under a steady load of joint commits, nearly every outage of one database leaves such a commit. D14b now says so.

**The attempt to break it,** by a model that had not written it. Looked only for needless waits: each database's standby was stopped in turn, with a joint workflow queued behind it. The other database went on committing.
