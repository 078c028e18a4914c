# sql-result-is-null-in-a-stage: a stage got null for its rows

**Fixed.** A model that read the documents found it.

## How it showed

`answer` of an `INSERT ... RETURNING` gave `None`, with no error.

## Cause

A verdict has no rows of a statement, and an empty answer read as null.

## Fix

The ending says `result_unknown`, and `answer` raises in all three SDKs. To carry the rows was not tried: a verdict that is asked for again would need them stored in the database. [The design](../one-check-of-an-id.md) has the options.

## Test

`test_an_answer_that_was_not_kept_is_an_error`, and the script that showed the bug.

## Cost

A stage that wants the rows must read them.

**The attempt to break it,** by a model that had not written it. Read the change and reran its script, which passes. No other route was tried.
