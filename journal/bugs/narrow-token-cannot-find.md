# narrow-token-cannot-find: a token that names a collection's tools cannot search it

**Open.** Found by a model that tested the operator's tools from outside.

## How it showed

A token with `orders.*`, or with `orders.get,orders.find`, got `UNKNOWN_TOOL` for every `orders.find`, over HTTP and in Python. Only `--tools '*'` could search. 0.3.0 has the bug too.

## Promise

N227.

## Cause

internal/catalog/documents.go builds the tool without `unversioned`, so `Offer` asks whether the token permits an empty name.

## Tests

The script is internal/lab/repro/scripts/operator/narrow_token_cannot_find.py.
