# masked-argument-drops-a-payment: two payments count as one if a serializer masks their difference

**Open.** Found by a model that tested the clients and connectors from outside.

## How it showed

A model paid two different IBANs, whose Pydantic `field_serializer` masks the number. The second call was answered as a repeat and one payment committed, in all three Python adapters.

## Promise

The contract's rule for a repeated call, which compares arguments by value.

## Cause

_agents/changes.py takes two calls for the same if their validated arguments serialize alike, though the given ones differ.

## Tests

The script is internal/lab/repro/scripts/clients/masked_argument_drops_a_payment.py.
