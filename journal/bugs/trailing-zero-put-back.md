# trailing-zero-put-back: a row could not be put back if a generated number ended in a zero

## How it showed

A tester of the clients and connectors found it. A workflow read a PostgreSQL row whose generated total was 2.50, changed another column and put it back. It was refused for good. A total of 3.75 committed.

## Cause

An SDK reads 2.50 as a number and writes it as 2.5, and the driver compared the two as text.

## Fix

The value of a generated column is compared as JSON, with numbers by value. An ordinary `numeric` column with no scale is still given what the SDK wrote, so 1.10 becomes the equal 1.1. The driver cannot tell that from a put that means it.

## Tests

`generatedTrailingZero` in `internal/gateway/driver/pgdriver/edges_test.go`, and the finder's script.

## Cost

None.

## The attempt to break it

Rows with the generated values 2.50, 0.0, 9007199254740993.0 and a jsonb with 1.50 were put back, and 2.51 or null in their place was refused. A wrong value that is the same as a float, 9007199254740992 for 9007199254740993.0, is now ignored and not refused; the row keeps its right value.
