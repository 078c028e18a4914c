# Adds on decimal columns

A trial as a new user met a shop whose money was `numeric(14,2)`. `add` refused that column, so each charge became a function with a hand-written undo, and the shop made 1 to 9 orders a second.

| option | what comes of it |
| --- | --- |
| decimals of any size in operations | Forecasts, pins, bounds and the fold's arrays are all 64-bit integers. Each would need a second form, on the main job's path |
| the driver shows such a column as an integer | The replicas would need no change. But every get, put, replay and message would have to convert, and one that forgot would be wrong by a factor of 100 |
| the scale is a suffix of the field's name | Each copy of an operation would carry it unasked. But a name would mean two things |
| **an operation has a scale, and counts units** | Chosen. Records keep their decimals. Code that forgets the scale finds no integer in `10.50`, so it refuses or reads exactly, and never miscounts |

The collection declares the scale, because a call is bound without its database, and an amount with too many places must fail there. The driver refuses an operation whose scale is not its column's. Otherwise a migration to fewer places would have the server round a sum.

- **A held column has its field's scale,** so that `balance - held` means what it says. Pins count units.
- **An amount may be a string,** as Pydantic and most decimal libraries send it. The gateway makes a number of it before the schema sees it. A schema that allowed strings would have let `"-5"` past its `minimum`.
- **A check that casts a decimal to an integer is not a plain bound.** The code that reads checks dropped all casts, and would have taken `n::int > 0` for a floor of 0.01, where it is 0.50.

Twenty adds to one decimal row fold in as many statements as twenty to an integer row (`TestDecimalsFoldAsIntegersDo`). The integer path gains one comparison of the scale with 0.

**Not built.** An unbounded decimal add still waits for its row to load, and no SDK answers one from a headroom. Only PostgreSQL's columns have a scale: embedded records, HTTP stores and accounts do not. The simulator makes no decimal operation.

## The attempt to break it

Each place that makes an operation or reads a number was read for a missing scale. Those in Go held. The one in SQL [did not](bugs/release-promise-frees-too-many-decimals.md).
