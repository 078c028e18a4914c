# 429-parks-a-keyless-effect: a list of retry statuses turns throttling into doubt

**Fixed.**

## Who found it, and how it showed

A model that read the documents. With `dedupe = "none"` and `retry_statuses = [503]`, a 429 parked its effect.

## Cause

The list replaced the default, which has 429.

## Fix

A 429 had no effect unless `in_doubt` or a refusal describes it. We first refused such a file. But the outside check's file and the nodes' own test file are both of that kind, and both mean only to add 503.

## Tests

`TestA429HadNoEffectUnlessItsServiceDeclaresOtherwise`.

## What it cost

Somebody who left 429 out on purpose must now say `in_doubt.status = [429]`, or the call is resent.
