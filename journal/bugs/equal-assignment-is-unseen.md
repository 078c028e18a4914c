# equal-assignment-is-unseen: to assign a field the value that its object has is no write

**Closed** by rule 4 of [the contract](../python-sdk.md): a record is read-only, and `update` writes what it names even if that is equal.

## How it showed

A developer found it, in what [add-lost-inside-a-function](add-lost-inside-a-function.md) and [kept-time-undoes-a-set](kept-time-undoes-a-set.md) had left. It showed in Python and TypeScript where the stored record is not what the object says.

1. A function reads a stock of 10, calls a tool that takes 6, and assigns 10 to the old object's stock. The workflow commits a stock of 4. Any other number would be refused.
2. Another language has stored a time in its own spelling. A function assigns an equal time to that indexed field. The text stays, so a search for the time still misses the record.

## Cause

A unit finds changes in place by comparing an object with its state when it was read. These assignments leave it as a function would that had only read it.

## Fix

**An old value after a tool.** From a call that may change a collection until its function ends, the unit watches the records that it holds of that collection. In TypeScript each member of a plain object is an accessor until it is first assigned. In Python the class of a dataclass or a model has a `__setattr__` that reports, and the items of dicts and lists are compared by identity. Every object keeps its type.
If a member has been assigned and its record looks unchanged, the unit reads that record before the next write or changing call, or at the function's end. The function fails only if that very member has another value there. So it may still assign an equal value that the tool has left alone.

**An equal time.** In TypeScript a unit keeps the object of each indexed time whose stored spelling a search would miss. If the field later holds another object, the record is written, and that time is respelled as a `set` would do. `visit.at = visit.at` is still no change.

## What is still open

An old value that is assigned after a tool's call still gets no error in these places. Read the record again after the call.

- In a Python dict or list, if the value is the very object that is there. That is always so for `None`, a boolean, an integer from -5 to 256, and a string of one character or none.
- In an item of a TypeScript array, as in `stocks[0] = 10`. A member of an object within an array is seen.

In Python an equal time that is assigned in place keeps its stored text. Set the record if a search must find that time.

## Attempts that failed

- **To respell an equal time in Python too.** A validator assigns times without the function's asking, which caused [validator-respells-a-time-that-is-only-read](validator-respells-a-time-that-is-only-read.md). It was undone.
- **A subclass of `dict` that reports assignments.** Python cannot change the class of a dict, so every record must be handed out as one from the start. On a real cluster it refused the assignment. But functions that only read a record then failed in `yaml.safe_dump`, `marshal.dumps` and `xmlrpc.client.dumps`, and `type(record) is dict` was false. It was not kept.
- **Accessors for an array's items.** `sort` assigns every item even of a sorted array, as a trial showed. A function that sorts an old list to look at it would be refused.

These were rejected without being built:

- To refuse a function that holds a record which a tool has changed would refuse every function that looks at the stock and then reserves some. To freeze the object would refuse one that changes a record after a call on another key.
- To bring the old object up to date would lose the tool's change in `left = product.stock`, the call, and then `product.stock = left - 1`, which is refused now.
- To respell each indexed time that is read would turn reads into writes.

No fix is left to try for a dict. A plain dict runs no code at an assignment, and is the same afterwards in every respect.

## Tests

`TestEqualAssignmentIsUnseen` in internal/lab/repro, where the two Python cases are expected to fail. The tests of assignments at the end of sdk/python/tests/record_tools.py and sdk/typescript/test/record_tools.test.ts, and `test_only_an_indexed_time_that_is_assigned_is_respelled`, which is expected to fail too.

## Cost

Each call that may change a collection walks the records that the function holds of it, and an equal assignment after such a call costs one more read.
While a record is watched, `console.log` prints its members as `[Getter/Setter]`, and in Python assignments to all instances of its class are slower.
An assignment such as `product.stock -= 0` is now refused after a tool has changed the stock, as one of any other amount was. In TypeScript an equal time that is assigned to an indexed field loses what its type cannot hold, as in a `set`.

## The attempt to break it

A tester found frozen, slotted and Pydantic classes, a class's own `__setattr__`, copies, pickling, `structuredClone` and 300 workflows on 16 threads right, and each class was restored. The new tests failed on the code before the fix.
There were three regressions, [validator-counts-as-an-old-assignment](validator-counts-as-an-old-assignment.md), [validator-respells-a-time-that-is-only-read](validator-respells-a-time-that-is-only-read.md) and [frozen-record-takes-an-assignment](frozen-record-takes-an-assignment.md), and a gap, [set-record-is-no-longer-watched](set-record-is-no-longer-watched.md). All four are fixed.
