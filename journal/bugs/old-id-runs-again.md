# old-id-runs-again: a late retry charges again

**Fixed.** A model that read the documents found it.

## How it showed

By reading. An id that was run or submitted again after `outcome_memory`, without `first_tried`, committed again.

## Cause

An id was known only by its outcome, which expires.

## Fix

A commit also leaves a tombstone: a second row in its home, with no result. It lasts for `id_memory`, and answers `FORGOTTEN` to a Begin, a Submit and a commit's submission. An old map of homes is kept for as long as its tombstones are.

| question | options | choice |
| --- | --- | --- |
| what is kept | the outcome, for good; a tombstone | A trial build kept outcomes. That took `outcome_memory` away, and the disk had no bound |
| which ids | those that an SDK says were chosen; all but derived ones | All. A plain HTTP caller and an SDK of 0.3.0 say nothing, and a made-up id is retried too, after an unknown outcome |
| the bound | time alone; time and number | At 3,000 commits a second, 30 days are 7.8 billion ids. So the default keeps the last 300 million of each home, which at that rate are only 28 hours with one home. A setting is taken at its word |
| older clusters | refuse there too; wait for the setting | Refuse. 0.3.0 documents that an id is new again, and a program that relies on that sends the very bytes of a late retry, so no default serves both. We first waited for the setting, which left every upgraded cluster charging twice in silence. A refusal comes before any effect and names the setting, so that is the default, and the upgrade steps say how to turn it off |

A first version knew a signal by its lack of an input. The tests' submissions had none either, so a signal now says what it is.

## Cost

One more row for each commit, and one more look-up for each new id. After `homes add`, look-ups ask the earlier homes for `id_memory`, and not for a day.
An id still runs again after `id_memory`, since no finite disk remembers every id. So does one that committed before `upgrade finish`, after `outcome_memory`. `first_tried` covers both.

## Test

`TestAnIDThatHasCommittedIsRefusedAfterItsOutcomeHasExpired` and its neighbours, `TestAnUpgradedClusterKeepsItsIDsByDefault`, `TestOnlyTheDefaultsTombstonesAreBoundedInNumber`, and the script `connectors/old_id_runs_again.py`.
The tests that use an id again on purpose now set `id_memory` to their `outcome_memory`.

**The attempt to break it,** by a model that had not written it. On clusters upgraded from 0.2.0 and 0.3.0, direct, submitted and child ids stayed refused after their outcomes expired, also across an added home and a restore. Found upgrade-locks-an-id-that-is-used-again.
