# second-options-drops-the-first: a second call of `options` dropped a workflow's id or delay

## How it showed

A tester found it. In Python, `refund.options(id="refund/1").options(delay=0.1).start(...)` paid each time that it was called, and a workflow that had been delayed by a week ran at once after `.options(id=...)`.

## Cause

`Workflow.options` set all four options, and those that were not given got their defaults.

## Fix

It replaces only those that are given. TypeScript and Go take a workflow's options in one value, so they had no such chain.

## Tests

`test_later_options_keep_the_earlier_ones` in sdk/python/tests/test_durable.py.

## Cost

None.

## The attempt to break it

An id survives a second call, and delay=0 clears a delay. options(delay=600).options(at=now) now waits, since both apply.
