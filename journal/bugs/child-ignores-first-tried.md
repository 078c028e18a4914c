# child-ignores-first-tried: an invoice was paid again

**Fixed.** A model that tested submissions and stages from outside found it.

## How it showed

A workflow submitted an id with `first_tried` after its result had expired, and it ran again.

## Cause

Only a Submit's check looked at that option.

## Fix

Both pass `checkID`. The parent aborts with `FORGOTTEN`. [The design](../one-check-of-an-id.md) has the options.

## Test

The script `child_may_have_been_forgotten`.

## Cost

None.

**The attempt to break it,** by a model that had not written it. Let a child end and be forgotten while its second submitter waited for a yes. That parent was parked as FORGOTTEN, and the child was paid once.
