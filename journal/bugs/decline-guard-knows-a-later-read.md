# decline-guard-knows-a-later-read: a trace passed for an answer that the first run had had

## How it showed

A tester of recent fixes found it. A function looked for an order, opened it, looked again and raised. Its next run found the cancelled order at the first look, and committed.

## Cause

The second form of [the guard](decline-commits-past-the-guard.md) knew an answer by its tool, its arguments and its result, and the second look had given just that.

## Fix

It goes by the call's name, which includes the calls that stand beneath it.

## Tests

`TestNoRunCommitsOnATraceThatLooksLikeALaterAnswer` in `internal/gateway`, and the finder's script.

## Cost

An answer on top of a replaced call always counts as new, which [can fail a rightful run](decline-guard-fails-a-rightful-run.md).

## The attempt to break it

Tried a price that really drops, with an unchanged read between two replaced calls. That workflow now fails for good, though it committed before (decline-guard-fails-on-a-known-answer).
