# old-id-runs-again: a late retry charges again

**Open.** A model that read the documents found it.

## How it showed

By reading. An id that is run or submitted again after `outcome_memory`, without `first_tried`, commits again.

## Cause

An id is known only by its outcome, which expires.

## What is left to try

No fix has been tried. Each home could keep a digest of every ended id for much longer. At 3,000 workflows a second, 30 days are 7.8 billion ids, or 124 GB at 16 bytes each, so that needs a store and a bound of its own.
