# old-id-runs-again: a late retry charges again

**Open.** A model that read the documents found it.

## How it showed

By reading. An id that is run or submitted again after `outcome_memory`, without `first_tried`, commits again.

## Cause

An id is known only by its outcome, which expires.

## What was tried

A trial build never expired a commit's row. That takes `outcome_memory` away: results stay for good, and the disk has no bound. Both scripts that were run on it broke while they waited for a result to be forgotten, this bug's and that of [added-home-revives-an-expired-outcome](added-home-revives-an-expired-outcome.md). It was not kept.

## What is left to try

A mark that outlives the result, and answers `FORGOTTEN`. At 3,000 workflows a second, 30 days are 7.8 billion ids, or 124 GB at 16 bytes each. So it needs all of these:

- Each SDK says whether it has made the id up, so that only chosen ids get a mark.
- The marks have a bound of their own, as those of ended stages have.
- An old map of homes is kept for as long as its marks are.
- An upgrade step, since 0.3.0 documents that an id is new again. The second script above relies on that, and needs a port.

## Test

The script `connectors/old_id_runs_again.py`, which CI expects to fail.
