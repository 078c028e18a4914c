# equal-assignment-is-unseen: to assign a field the value that its object has is no write

## How it showed

**Open.** A developer found it, in what [add-lost-inside-a-function](add-lost-inside-a-function.md) and [kept-time-undoes-a-set](kept-time-undoes-a-set.md) had left. It shows in Python and TypeScript where the stored record is not what the object says.

1. A function reads a stock of 10, calls a tool that takes 6, and assigns 10 to the old object's stock. The workflow commits a stock of 4. Any other number would be refused.
2. Another language has stored a time in its own spelling. A function assigns an equal time to that indexed field. The text stays, so a search for the time still misses the record.

## Cause

A unit finds changes in place by comparing an object with its state when it was read. These assignments leave it as a function would that had only read it.

## Fix

None yet. Read the record again after a tool's call, and set a record whose time must be found. A `set` is always a write, so it is refused in the first case and respells the time in the second.

No rule that looks at the object can tell the two functions apart, and each rule that treats them alike is worse:

- To refuse a function that holds a record which a tool has changed would refuse every function that looks at the stock and then reserves some.
- To bring the old object up to date would lose the tool's change in `left = product.stock`, the call, and then `product.stock = left - 1`, which is refused now.
- To respell each indexed time that is read would turn reads into writes. To compare the identity of times would miss `visit.at = visit.at`, and does nothing for numbers.

**What is left to try** is to hand out objects that report assignments. A proxy or a subclass is no longer the user's own type, though: `structuredClone` refuses a proxy, and a dataclass is not equal to an instance of its subclass.

## Tests

`TestEqualAssignmentIsUnseen` in internal/lab/repro, which is expected to fail in both cases and both languages.

## Cost

None.
