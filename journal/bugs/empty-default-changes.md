# empty-default-changes: an unset field whose default is empty takes the worker's default

## How it showed

This is what remains of [default-changes-in-flight](default-changes-in-flight.md), and the author of that fix found it. **It is open.** A caller's Pydantic model has an unset field whose default is `None` or empty. If the process that runs the function or the workflow has another default for it, the function gets that one. Set the field, or keep its default until no call or workflow of the earlier release is left.

## Cause

The field is left out of the JSON, so that it is loaded as unset. Like a parameter that a call leaves out, it gets its default where it is loaded.

## What was tried

Sending the field brings back [unset-fields-become-set](unset-fields-become-set.md), which is worse: every patch erases data, with no change of release. Fixing both needs the list of unset fields beside the JSON, as [made-default-arrives-set](made-default-arrives-set.md) explains.

## Tests

`TestEmptyDefaultChanges` in internal/lab/repro, which is expected to fail.
