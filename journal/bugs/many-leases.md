# many-leases

## How it showed

It was found by reading. A worker can take any number of leases, and the reply that lists them had no bound. Beyond 64 MiB it would break a gateway's connection each time that it was asked for.

## Cause

Each lease was bounded, and the list was not.

## Fix

The list ends at 8 MiB, and a stream may have 256 heartbeats unanswered.

A gateway also looked for each heartbeat of a batch in the list of lost leases, which is quadratic, and now searches by halves.
That was not shown to do harm: two million heartbeats from 32 streams cost a healthy worker no lease, even before this change.

## Tests

`TestTheListOfLeasesIsBoundedInBytes`.

## Cost

A list of over 100,000 leases shows only the oldest.

## The attempt to break it

The fix was read, and its test was seen to fail without it. Nothing was found.

## Who found it

A developer found it, while fixing or attacking related code.
