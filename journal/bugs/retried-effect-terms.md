# retried-effect-terms: an effect that a home retried was counted under its old terms

## How it showed

An operator forced a change of a tool, and retried a parked effect on the new terms. If that effect was in an added home, the next change of those terms was not refused,
and parked it again.

## Cause

The orderer only counts a home's effects, by route and version, and a retry left the count under the old version.

## Fix

From protocol level 3 a retry raises the version of the effect's count.

## Tests

The script `retried_effect_keeps_its_new_terms`, as `TestScriptsTellTheSameStoryWithAnAddedHome` plays it.

## Cost

The other effects of that count also keep the present terms from being changed without force, until they are settled.

## The attempt to break it

It was read, and is gated on level 3. Its script, played with an added home, was seen to fail with the fix taken out.

## Who found it

A developer found it, while fixing or attacking related code.
