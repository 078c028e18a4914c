# yes-covers-another-child: a yes to pay Ann paid Bob

**Fixed.** A model that tested the connectors from outside found it.

## How it showed

A repair submitted `payout/bob` in place of `payout/ann`, and committed on the old yes.

## Cause

The preview listed some of a submission's fields, and the id was not among them. [child-dropped](child-dropped.md) had argued that an id has no meaning, but a child can read its own.

## Fix

The preview has the whole request, except two fields that can only have it refused. [The design](../one-check-of-an-id.md) has the options.

## Test

`TestAPreviewShowsAllOfASubmission`, which replaces a test of the shorter preview.

## Cost

A workflow that a worker in another language resumes derives other ids, so its person is asked again.

**The attempt to break it,** by a model that had not written it. Its script passes, and children with fixed, derived or recorded ids need one yes. One with an unrecorded random id, after an opaque read, had not committed after seven.
