# respelled-array-is-rewritten: an untouched PostgreSQL array lost its bounds and its JSON nulls

## How it showed

A tester of the clients suspected it, and a developer confirmed it at 28b68a7c. A Python workflow read a row, changed one column, and put the row back. `[0:1]={1.50,2.00}` became `{1.5,2.0}`, and a JSON null in a `jsonb[]` or in a composite value became NULL.

## Cause

A put assigns the columns whose JSON text differs. An SDK puts numbers, the order of members and escapes back in its own spelling, so an untouched column was assigned. JSON has no room for an array's bounds, and cannot tell the two nulls apart.

## Fix

An array or a composite column is not assigned if its new JSON means the same as the stored one, with numbers compared exactly. Other columns are treated as before, since they have no such parts to lose.

## Tests

The case "an array that is only spelled otherwise is not written" of `TestSteps` in `internal/gateway/driver/pgdriver`, which runs both pipelined and stepwise.

## Cost

A put that would change only the scale of a number in such a column, or only the order of members in a `json[]`, changes nothing. Use a statement for that.

A workflow that reads the row again after such a put is repaired once for each time, since the stored text is what counts. That was already so for any column that respells its value, such as a `numeric(10,2)`. Two puts that were each read back took three runs, where they had taken one.

## The attempt to break it

Only the author has tried, from Python, with arrays of integers, numerics, floats, times, `json` and `jsonb`, and with a composite type. The test has a number that differs only in its twentieth decimal.
