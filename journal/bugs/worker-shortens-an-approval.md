# worker-shortens-an-approval: any worker could cut a collection's approval to a second

**Fixed.** Found by a model that tested the operator's tools from outside.

## How it showed

A worker declared a collection with an approval of 1 s. Every other worker's writes to it then expired before a person could answer. None committed without a yes, but N80 says that no worker can take an approval away.

## Cause

A worker that had just started replaced the time with its own, unless that was 0.

## Fix

The longest time that any worker has declared holds, as the union of their indexes does.

## Cost

To shorten an approval now takes an operator, who sets it under `[records.NAME]`.

## Test

`TestADeclarationOfACollectionTakesNothingAway`, which failed before the fix.
