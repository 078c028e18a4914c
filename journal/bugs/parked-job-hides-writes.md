# An operator's word for one write ended others that were never listed

## How it showed

A tester of the operator's tools found it, with real processes. Three workflows' writes to one record went out as one job. The store applied the first and broke down, and the job was parked. `sluice parked` showed only the first write, so the operator rightly said `done`. The other two committed writes were dropped.

## Cause

The outbox ended a whole job with the operator's word, but listed only its head.

## Fix

From level 3 a decision ends only the head. The rest go on as a job that may have been sent, so their versions settle them, or they are parked and listed in their turn.

## Tests

The script `operator_settles_one_write_of_a_job`.

## Cost

If a long job cannot go out at all, as after another program's write to a store that was declared to have no other writer, each of its writes needs a decision of its own.

## The attempt to break it

The finder's script passed with and without a home, and after a restore with a home. A job of five writes, whose store applied three or all five and then failed, was settled by a truthful operator, with and without a home, and once with all replicas killed after the first decision. Each write was applied once and in order. The fix starts at level 3, so it was not tried half upgraded.
