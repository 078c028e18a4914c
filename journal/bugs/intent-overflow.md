# An intent's add could be dropped at its commit

## How it showed

It was found by reading, and the script below shows it. A record was near 2^63. An intent had an unbounded add to it, and another workflow's add passed that intent and committed.
The intent then committed too, although its add no longer fitted.

## Cause

Unbounded adds passed each other with no look at their sum.

## Fix

From level 3 they do so only if each is at most 2^32 and the record is within 2^62 of zero. Otherwise the ordinary check of an escrow applies, which notices an overflow, and the later seal waits for the verdict.

## Tests

The script `intent_add_does_not_overflow`.

## Cost

A very large add beside an intent waits for its verdict if the record is not loaded.

## The attempt to break it

The fix was only read, and nothing was found in the bounds on small adds, and a record that is not loaded. No existing test was changed.

## Who found it

A developer found it, while fixing or attacking related code.
