# fresh-holds-undo-is-parked-as-late: a hold is old at the moment when it is made

**Fixed,** at level 5.

## Who found it, and how it showed

A model that tested the connectors from outside. Under `rate = 10`, about 160 of 200 buyers failed, and their undos were parked.

## Cause

A hold's age counted from its logging, before its wait for a permit.

## Fix

The relay reports how long it had the call before a request may have left. That is a duration, so no clocks need agree. The log believes it only from a call's sole relay. A hold's undo also takes permits as far ahead as a new purchase does. All 200 now commit.

## Tests

`hold_ages_from_its_first_request` and `TestAHoldIsReportedWithItsWaitBeforeItsFirstRequest`.

## What it cost

Nothing. A hold still ages from a request that got a 429, which a proxy may have sent twice.
