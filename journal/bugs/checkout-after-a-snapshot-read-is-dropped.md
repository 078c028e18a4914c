# checkout-after-a-snapshot-read-is-dropped: a second checkout is taken for a repeat if it reads its cart in a snapshot

**Fixed.** Found by a model that tested the clients and connectors from outside.

## How it showed

A model checked out, added a pallet, and checked out again. The checkout read the cart by a tool with `isolation = "snapshot"`. The workflow committed with the pallet unpaid.

## Cause

Such a call is set apart from the footprint, so `touches` lists nothing for it. `checkRepeat` took that to mean that the call had used nothing.

## Fix

`checkRepeat` compares the later changes with the resources that the call has read, whatever its isolation. The workflow aborts as in doubt, as it does under a claim. The gateway keeps this rule for every adapter.

## Test

The script internal/lab/repro/scripts/clients/checkout_after_a_snapshot_read_is_dropped.py, which failed before the fix.
