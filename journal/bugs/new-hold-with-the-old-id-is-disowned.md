# new-hold-with-the-old-id-is-disowned: a new hold was thrown away because it had the expired one's id

## How it showed

A tester found it while attacking the fix of [same-hold-counts-as-renewed](same-hold-counts-as-renewed.md), which had caused it. A venue gave one hold for a seat, and a hold's id was the seat's.
It answered 502 from the commit until after the hold had expired. The committed purchase was then parked, although the venue was up and held the seat for it. That happened in 5 of 5 runs, and in none of 3 before that fix.

## Cause

The first request after the outage made a new hold. The relay took its id for the old hold's, and reported a refusal, so the hold was neither used nor undone.
The venue refused the next requests because of that hold, which outlasted the time for which they are repeated.

## Fix

That fix is taken out.

## Tests

`TestANewHoldWithTheExpiredOnesIDIsUsed` in `internal/lab/stub`, and the finder's script.

## Cost

[same-hold-counts-as-renewed](same-hold-counts-as-renewed.md) is open again.

## The attempt to break it

A tester ran the finder's script at 1a568505, with a lifetime of 9 s and an outage of 22 s. The purchase was made, and nothing was parked. A search of the code and the documents found no remains of the key or the fields that were taken out.
