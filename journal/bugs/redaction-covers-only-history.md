# redaction-covers-only-history: a viewer reads a redacted value elsewhere

**Fixed.**

## Who found it, and how it showed

A model that read the documents. A card number under `redact` was hidden in the history, and shown to any viewer by `outcome`, `parked` and `approvals`. The test reproduced all three.

## Cause

Redaction was a step of the history alone.

## Fix

Every answer to a viewer passes one filter, which lists the fields that are ids and names, and redacts all others.
Hiding the named members would not do: in the test a result quotes the number in a sentence, and only the gateway that ran the workflow knew that it was a `card`. So under `redact` those fields are withheld whole, as in the history.
An operator still sees all, since consent must cover what will be made.

## Test

`TestAViewerSeesNoSecretAndNoRedactedValue`.

## What it cost

Under `redact`, a viewer sees no reasons or resources outside the history.

**The attempt to break it,** by a model that had not written it. Searched a viewer's answers from seventeen methods for a redacted value of a parked call. It was in none.
