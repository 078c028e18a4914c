# empty-default-changes: an unset field whose default is empty took the worker's default

## How it showed

This is what remained of [default-changes-in-flight](default-changes-in-flight.md), and the author of that fix found it. A caller's Pydantic argument had an unset field whose default was `None` or empty. If the process that ran the function or the workflow had another default for it, the function got that one.

## Cause

The field is left out of the JSON, and so got its default where it was loaded.

## Fix

The list of unset fields has the values of those that are left out: see [made-default-arrives-set](made-default-arrives-set.md). A Python worker that finds another value in such a field loads the arguments again with the caller's, and the field stays unset.
If the caller's value no longer fits the worker's type, the arguments are refused. A worker in another language, or of the last release, is not given the list, and applies its own default as it does to any member that is left out.

## Tests

`TestEmptyDefaultChanges` in internal/lab/repro, and `test_an_empty_default_is_the_senders_too` in sdk/python/tests/test_value_meaning.py.

## Cost

That of the list.

## The attempt to break it

Ran workers with the SDK from before the fix against the new cluster: their reversible functions got unset None fields as set, and a new worker refused their undos (unset-list-of-an-earlier-sdk). Two releases of one model with different defaults were only read, not run.
