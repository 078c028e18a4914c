# input-digest-is-inexact: two inputs count as one

**Open.** A model that read the journal found it.

## How it showed

By reading. Two inputs of one id count as the same if they differ only in lone surrogates or in a repeated member, while 1 differs from 1.0.

## Cause

`canonical` goes through Go's decoder, and [stored outcomes keep its digest](../same-value.md#stored-digests).

## What is left to try

No fix has been tried. A command could carry both digests for as long as an old outcome or submission is kept.
