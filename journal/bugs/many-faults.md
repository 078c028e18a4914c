# many-faults

## How it showed

40 kB of arguments that a schema refused made a gateway allocate 878 MB, for an error of 128 MB. It needs only control of one call's arguments.

## Cause

The error named every wrong value, each with all the names above it.

## Fix

The error names the first 16 by their location, and counts the rest.

## Tests

`TestTheErrorForManyWrongValuesIsSmall`.

## Cost

A caller with over 16 faults sees the others once it has mended those.

## The attempt to break it

Read, and its test run under `-race`. Only the 16 faults that are named are spelled out. Nothing was found.

## Who found it

A developer found it, while fixing or attacking related code.
