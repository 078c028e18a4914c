# made-default-passes-the-check: a date in the input hid a default of the time

## How it showed

A tester of recent fixes found it, after the fix of [workflow-input-default-made-anew](workflow-input-default-made-anew.md). The default id `ORD-${Date.now()}` passed the check if the schema dropped or transformed a date of the input, and the order was stored under one id and mailed under another. In Python, dates as keys did the same.
A random id in a private model or dict, or one that `__post_init__` sets without a field, passed too.

## Cause

The parses were a millisecond apart only if the count of times grew, so one that went hid one that came. Private containers and undeclared attributes are not walked.

## Fix

The parses are a millisecond apart if the parsed input has a time whose spelling the given one lacks.

The ids that Python does not walk to are still not refused, but [no step is reused with another one](workflow-input-default-made-anew.md).

## Tests

"a date that a schema drops does not hide the time that it adds" in sdk/typescript/test/durable.test.ts, and `test_dates_as_keys_do_not_hide_the_time_that_an_input_adds` in sdk/python/tests/test_durable.py.

## Cost

An input also waits if parsing only spells one of its times in another way.
