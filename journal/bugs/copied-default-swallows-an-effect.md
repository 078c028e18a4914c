# copied-default-swallows-an-effect: a seat was booked twice, in two copies of a service

## How it showed

A tester of recent fixes found it, in Python. A tool's parameter had a service, which was a dataclass, as its default. Two workflows booked the same seat, and a committed mail was never sent.

## Cause

The fix of [schema-default-shared-between-workflows](schema-default-shared-between-workflows.md) made a deep copy of every default with no hash, so the tool acted on a copy of the service.

## Fix

A tool's defaults are no longer copied at all. A tool is there to have effects, and even a list may be its outbox. Of a workflow's defaults only the plain lists, dicts and sets are copied, and the instances inside those are not.
TypeScript never copied an instance of the program's own class.

## Tests

`test_a_service_that_is_given_as_a_default_is_not_copied` in sdk/python/tests/test_records.py. The earlier fix's test no longer demands a copy for a tool.

## Cost

A tool's default, and a workflow's default that is a dataclass or a model, is one object for all calls, as in any Python function. Make it in the function if the function changes it.

## The attempt to break it

A workflow's list default was separate in two runs. The rest was only read, and showed no fault.

## In TypeScript

A developer confirmed that a TypeScript tool with `.default(() => outbox)` was given a copy, if the outbox was an array, a plain object, a map or a set. Its mail committed, and went into the copy.
A tool now gets the very object if its default yields the same one each time. Other defaults are still copied, and so are those of records, workflows and transactional functions, whose changes an abort must drop.
The test is `TestAToolGetsItsSharedDefault` in internal/lab/repro. The cost is that a tool which changes such a default changes it for its later calls, as it would without Sluice.
A shared object inside a default [is still copied](part-of-a-default-is-copied.md).

### The attempt to break it

A tester found that a literal array default is still its own in each call. A literal date was shared, which is [date-default-drifts-between-calls](date-default-drifts-between-calls.md), and is fixed.
