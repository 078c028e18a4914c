# checkout-after-a-snapshot-read-is-dropped: a second checkout is dropped if it reads the cart by a snapshot tool

**Open.** Found by a model that tested the clients and connectors from outside.

## How it showed

A model checked out, added a pallet and checked out again. Checkout read the cart by a tool whose isolation is `snapshot`. The second was answered as a repeat, and the workflow committed with the pallet unpaid, in all three Python adapters. With `claim` it aborts.

## Promise

The contract's rule for a repeated call.

## Cause

`checkRepeat` in run/skipped.go finds no overlap for a call that `bindSnapshot` has set apart. By reading, its `touches()` is probably empty.

## Tests

The script is internal/lab/repro/scripts/clients/checkout_after_a_snapshot_read_is_dropped.py.
