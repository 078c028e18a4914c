# set-rewrites-an-untouched-member: a `set` cannot tell an untouched member from one that was assigned the same value

**Closed** by rule 4 of [the contract](../python-sdk.md): `update` leaves every other member as it is stored, or absent.

## How it showed

**Open.** A tester of the clients suspected the first case, and a developer confirmed it and found the second.

1. An old record lacks `insured`, which Python's type takes to be true. Go reads false, changes another field, and stores `"insured": false`. Python and TypeScript store their own defaults in the same way. If another worker's type refuses that default, that worker can no longer read the record.
2. Python has stored an indexed time, and searches for its text. TypeScript reads the record and sets it. The time gets TypeScript's spelling, and Python's search misses it. Python's `set` does that to an indexed day, time with no zone, duration, UUID or `Decimal`. Go does it to any value but a time that its type spells in another way.

## Cause

A `set` is given a whole value. A function that has assigned false to `Insured` gives the same value as one that has not touched it.

## Fix

None. Give a field the same default in every language. In Go, make it a pointer with `omitempty`, which stays absent. Index a string or an integer, or change the record in place.

The two functions cannot be told apart, and each rule that treats them alike fails one of them:

- To leave the member out would lose the assignment, and a search for false would miss a record that had just been set to it.
- To keep the stored text is [kept-time-undoes-a-set](kept-time-undoes-a-set.md).
- To refuse would stop every write of an old record once a struct has a new field.

## Tests

`TestAnAbsentMemberIsWrittenOnlyIfItIsAssigned` in client/values_internal_test.go, which is expected to fail. The test before it shows the pointer. `TestSetRespellsAnUntouchedDay` in internal/lab/repro shows the second case, and is expected to fail too.

## Cost

None.
