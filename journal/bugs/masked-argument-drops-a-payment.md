# masked-argument-drops-a-payment: payments to two accounts are taken for one if a serializer masks their numbers

**Fixed.** Found by a model that tested the clients and connectors from outside.

## How it showed

A model paid two IBANs. The argument's Pydantic serializer masked the number, so the second call was answered as a repeat, and one payment committed.

## Cause

`Arguments.same` took equal JSON after validation as proof of equal arguments. A serializer may hide any part of a value.

## Fix

Such JSON only makes a call a candidate. The proof is that the model gave equal JSON, or that the tool was given equal values. Without it, [the rule for doubt](../repeats-in-doubt.md) applies.

## Cost

The two payments abort. They are not both made, since unequal values do not prove a new request: an excluded field may have a new id for its default. Each call's arguments are copied once.

## Test

The script internal/lab/repro/scripts/clients/masked_argument_drops_a_payment.py, which failed before the fix.

**The attempt to break it,** by a model that had not written it. Four respelled repeats, and open, shut, open, gave the same results as at e5696c85 in all three Python adapters.
