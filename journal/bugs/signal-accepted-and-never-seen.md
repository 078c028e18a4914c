# signal-accepted-and-never-seen: a signal to a misspelt id is accepted

**Open.** A model that read the documents found it.

## How it showed

By reading. A signal whose stage never comes is `ACCEPTED`, and is dropped after 30 days. A duplicate that comes 30 days after a stage has ended wakes the next stage of that id.

## Cause

An early signal gets the same answer as one that a stage has taken, and those that expire are only counted.

## What is left to try

No fix has been tried. The answer could say that no stage is there yet, and expired signals could be listed. Programs compare that answer with `ACCEPTED`, so it needs a field of its own.
