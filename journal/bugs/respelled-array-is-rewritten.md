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

The author tried, from Python, with arrays of integers, numerics, floats, times, `json` and `jsonb`, and with a composite type. The test has a number that differs only in its twentieth decimal.

A tester then found one dropped change beyond those under "Cost": the sign of a zero. A put of `[-0.0]` over the `float8[]` `{0}` commits and leaves `{0}`, and so does the reverse. That is a regression, since 8371b97a stores both. The cost in scale also covers `{"q": 1}` over `{"q": 1.0}` in a `jsonb[]`. Forty rounds of get and put on a row with `{1.50}` gave the right result, but in three runs and 6.6 s, where 8371b97a took one run and 0.9 s.

Changes to a far decimal, an integer above 2^53, the order of elements, dimensions, nulls, empty values and a composite's members were all stored. The fix is better than the bug.

A zero's sign now counts as a change, which the same test shows. Nobody else has tried to break that.
