# hex-id-submitted-again-parks-its-parent: a repeated id parked its parent

**Fixed.** A model that tested submissions and stages from outside found it.

## How it showed

A second order submitted `review/` and 32 hex digits again. It was parked as having committed before, which was false.

## Cause

The id was taken for a derived one, which must be new.

## Fix

The request says whether its id is derived. [The design](../one-check-of-an-id.md) has the options.

## Test

The script `child_id_is_not_judged_by_its_spelling`.

## Cost

An SDK of 0.3.0 cannot say so, and its parent is still parked: see [old-sdk-loses-its-child](old-sdk-loses-its-child.md).

**The attempt to break it,** by a model that had not written it. Its script passes. With the SDK of 0.3.0, a parent that commits again after outcome_memory now loses its child in silence: old-sdk-loses-its-child.
