# empty-string-arrives-set: an unset field whose default is the empty string arrives as set

This bug is open.

## How it showed

The second reader of a changed test found it, and repeated it on a running system. The documents said that an unset field of a Pydantic argument stays unset if its default is `None` or empty.
A patch with `note: str = ""` left that field out, and the function's `model_dump(exclude_unset=True)` had it. A function that applies such a patch erases the stored note.
With `None` or an empty list as the default, the field stays unset.

## Cause

The fix of [default-changes-in-flight](default-changes-in-flight.md) leaves out only defaults that say nothing. `_is_empty`, in the Python SDK's `_values.py`, counts `None`, empty collections and models of those, but no string.
So this is a case of [made-default-arrives-set](made-default-arrives-set.md) that the documents seemed to rule out.

## What was tried

Nothing yet. Counting the empty string should be enough, and would add it to [empty-default-changes](empty-default-changes.md). Meanwhile, declare the field as `str | None = None`, or pass the patch as a dict.

## Tests

`TestEmptyStringArrivesSet` in internal/lab/repro, which is expected to fail.
