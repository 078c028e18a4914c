# unfinished-functions: a charge committed without its shipment

## How it showed

A Python workflow gathered two sales and caught one's refusal. The other had charged, and was thinking. The charge committed without its shipment. In TypeScript, a transactional function's unhandled refusal let the rest of an order commit.

## Cause

The checks of unfinished work were made in `tx.call`. An app's functions took another path in Python, as transactional functions did in TypeScript.

## Fix

Each call of an app's function notes its task, also on an event loop that a plain workflow has started. A task that has changed something and is then cancelled aborts the attempt too, since it may have stopped between two calls. In TypeScript the error of a transactional function is watched as a call's is.

## Tests

`TestUnfinishedFunctions` in internal/lab/repro, and `test_a_task_that_is_cancelled_between_two_changes_does_not_commit`.

## Cost

A workflow cannot cancel a task that has changed something, and then commit.

## The attempt to break it

The code was read for calls that do not note their task, and its tests were run. Nothing was found.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
