# many-takes

## How it showed

A worker held a submission with 4,000 steps, and sent a thousand Takes that had heard of no grant. One entry looked up four million steps, on every replica.

## Cause

A Take of a few bytes is told again of up to 2 MiB of grants. Takes were bounded for each stream, but a token may have thousands of streams.

## Fix

From level 3, one entry tells one token's workers of about 16 MiB of their grants again. Their other Takes get an empty answer, so they ask again. One with no slots, which would not, gets `OVERLOADED`.

## Tests

`TestAFloodOfTakesIsBoundedInEachEntry`.

## Cost

A protocol level. Workers that have lost large grants together may need a few round trips to hear of them.

## The attempt to break it

Read: the count is cleared in every entry and decides nothing below level 3, so a replica that restarts agrees with the others. Its test was run under `-race`. Nothing was found.

## Who found it

A developer found it, while fixing or attacking related code.
