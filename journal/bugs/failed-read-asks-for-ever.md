# A workflow that had caught a failed read asked for approval for ever

## How it showed

A tester found it, with real processes and no fault. A workflow caught a failed read, and needed approval. It was run again after every yes, and each run had a new order id, step or time stamp in its effect. So the person was asked again, and it never committed.

## Cause

The first fix of [failed-read-is-not-validated](failed-read-is-not-validated.md) forgot a failed read after a yes, and took that for a change without asking the service.

## Fix

That fix was undone before any release. All six forms of the tester's script, three of them in submitted workflows, commit after one yes again.

## Tests

`TestAWorkflowThatCaughtAFailedReadCommitsAfterOneYes`.

## Cost

The first bug is open again.

## The attempt to break it

A tester ran three forms of the finder's script at 1a568505, with an order id, a step and a time stamp in the effect. Each ran once, asked once and paid once. The gateway's source has no remains of the undone fix. Submitted workflows were not tried again.
