# narrow-token-cannot-find: a token that names a collection's tools cannot search it

**Fixed.** Found by a model that tested the operator's tools from outside.

## How it showed

A token with `orders.*` or `orders.find` got `UNKNOWN_TOOL` for each search. Only `*` could search. 0.3.0 does the same.

## Cause

A collection's `find` is not built by `parseTool`, and so lacked the name that tokens know it by. `Offer` asked whether the token permits the empty name.

## Fix

`addDocumentTools` gives it that name.

## Test

The script internal/lab/repro/scripts/operator/narrow_token_cannot_find.py, which failed before the fix.
