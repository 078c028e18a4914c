# input-digest-is-inexact: two inputs count as one

**Fixed.** A model that read the journal found it.

## How it showed

By reading. Two inputs of one id count as the same if they differ only in lone surrogates or in a repeated member, while 1 differs from 1.0.

## Cause

`canonical` goes through Go's decoder, and [stored outcomes keep its digest](../same-value.md#stored-digests).

## Fix

From level 5, commands and rows also carry a digest of `jsonvalue.Normal`. `wire.InputsDiffer` is the one comparison. It uses the exact digests if both sides have one, and else the old ones.
A signal stores only the exact digest, and its gateway looks for either in the reply.

To store only the new digest of an input was rejected. A gateway that had not yet heard of the switch would have been told `ID_REUSED` for the same text.

## Test

`TestAnIDKnowsItsInputAndItsSignalByTheirValues`, `TestInputsAreComparedByTheBestDigestsThatBothHave`, and the script `connectors/input_digest_is_inexact.py`.

## Cost

Each Begin and Submit normalizes and signs its input twice, and each of an attempt's commands and its outcome have 11 more bytes. That was not timed.
An id from before `upgrade finish` keeps the old comparison. So does the SDKs' own check of a commit that answers an abort.

**The attempt to break it,** by a model that had not written it. Eight pairs of inputs and signals: other spellings and orders were equal, numbers that differ beyond a float's precision differed, and lone surrogates were refused.
