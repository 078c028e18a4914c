# hex-id-runs-twice-with-a-home: a bonus was paid twice

**Fixed.** A model that tested submissions and stages from outside found it.

## How it showed

With a home, two orders submitted `bonus/` and 32 hex digits, over `record_memory` apart. The bonus committed again once its first outcome had expired.

## Cause

Any id of that spelling was taken for one that an SDK had derived, so nobody asked its home.

## Fix

`SubmitRequest.derived` says so, and the SDKs set it. [The design](../one-check-of-an-id.md) has the options.

## Test

`TestAChosenIDThatLooksDerivedIsNotSubmittedAgain`, and the script `child_id_is_not_judged_by_its_spelling`.

## Cost

The children of an SDK of 0.3.0 count as chosen, so each costs a lookup.

**The attempt to break it,** by a model that had not written it. Reran its script, and ran about 5,600 workflows with two homes under kills, pauses and old disks. No id committed twice.
