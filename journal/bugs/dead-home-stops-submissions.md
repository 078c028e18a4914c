# A home without a leader stopped the submitted workflows of all homes

## How it showed

A tester of the core found it, with real processes. The dead home's ids took every worker's slots, so no other submission ran. Each then lost its attempt at the time-out, and after five it stayed parked, though its function had never run.

## Cause

A worker's release first asked the id's home for an outcome, and waited for it. So did a Begin in the five seconds before the home counted as down.

## Fix

Those lookups end as `OVERLOADED` once the home is found to be down. The release then goes on, and the submission is tried again later with no attempt lost. A failure that cannot be checked against the home becomes such a retry too.

## Tests

`TestADeadHomesSubmissionsKeepNoWorkersSlots`.

## Cost

With homes, each Begin takes a lock twice more. A workflow that fails while its home is down is run again.

## The attempt to break it

Both of the finder's stories passed. Then 150 submitted workflows that fail, pause or commit ran while two of a home's replicas were paused for 16 seconds, at level 3 and half upgraded. Each ended as it should, with its charges and refunds in balance.
