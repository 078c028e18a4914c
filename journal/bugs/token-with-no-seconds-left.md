# token-with-no-seconds-left: a token with expires_in 0 is never renewed

**Fixed.**

## Who found it, and how it showed

A model that tried bugs which other projects had reported. A provider repeated its token with the whole seconds that were left. Only 89 of 263 effects arrived.

## Cause

The OAuth library takes 0 for no lifetime.

## Fix

Refusing such a token would lock out a provider that means "never". So Sluice asks again a second later. A second 0 is taken, and renewed each minute.

## Tests

`TestATokenWithNoSecondsLeftIsTakenOnlyIfItOutlivesThatSecond`.

## What it cost

A second, and one more request, for such a token.
