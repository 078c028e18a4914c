# decimal-retry-after: a pause of 12.0 seconds is ignored

**Fixed.**

## Who found it, and how it showed

A model that reviewed 0.3.0. The request was repeated far too early.

## Cause

The header was read as an integer.

## Fix

It is read as a number.

## Tests

`TestARetryAfterMayHaveAFraction`.
