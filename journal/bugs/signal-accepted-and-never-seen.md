# signal-accepted-and-never-seen: a signal to a misspelt id is accepted

**Fixed.** A model that read the documents found it.

## How it showed

By reading. A signal whose stage never comes is `ACCEPTED`, and is dropped after 30 days. A duplicate that comes 30 days after a stage has ended wakes the next stage of that id.

## Cause

An early signal gets the same answer as one that a stage has taken, and those that expire are only counted.

## Fix

The answer has `early` if nothing has been submitted under the id, and the operator's command says so. It stays `ACCEPTED`, since a webhook that comes before its stage cannot be told from a misspelt one, and must be kept (W17).

The SDKs' `signal` returns a word or a boolean that programs compare, so it is unchanged. Their callers can ask for the id's status.
The 30 days after a stage's end remain a condition of the promise.

## Test

`TestAnIDKnowsItsInputAndItsSignalByTheirValues`, and the script `connectors/signal_accepted_and_never_seen.py`.

## Cost

One more lookup for a signal that finds no stage.

**The attempt to break it,** by a model that had not written it. Signals to an unknown id were early both times, those to a waiting stage were not, and those to a committed id or a plain submission were late.
