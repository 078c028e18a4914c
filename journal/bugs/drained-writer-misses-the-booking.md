# drained-writer-misses-the-booking: a serializable writer that drains the promises does not see their writes

**Open.** Found by a model that tested the core from outside.

## How it showed

During a deciding call, another program began a `SERIALIZABLE` transaction, called `drain_promises()`, and closed an account if it had no order. The account ended closed with a booked order. Without the drain, which the guard's own hint advises, the program is refused, retries and is right.

## Promise

What the documents say of other programs' writes. No numbered promise covers it squarely.

## Cause

Above `READ COMMITTED`, the `SELECT` that calls `drain_promises` fixes the snapshot before the wait. The function, in pgdriver/guard.sql, does not refuse such a transaction.

## Tests

The script is internal/lab/repro/scripts/record/drained_writer_misses_the_booking.py.
