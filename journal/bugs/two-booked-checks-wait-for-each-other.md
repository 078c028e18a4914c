# two-booked-checks-wait-for-each-other: booked workflows wait for each other, and their orders do not come

**Open.** Found by a model that tested the core from outside.

## How it showed

A trigger on the stock set its product's `updated_at = now()`. With no fault, 12 workflows at once got the product, checked the stock, put an order and booked. After 40 s one run had 3 bookings and no order, and another 7 bookings and 5 orders. Nothing was parked, and the other workflows waited too.

## Promise

B1, D14i and D29.

## Cause

By reading: first passes that share a transaction have one `now()`, so `passUnchanged` in pgdriver/guard.go lets each through. Each second pass is then refused for the other promise's entry, and `queueSecondPass` breaks no cycle.

## Tests

The script is internal/lab/repro/scripts/record/two_booked_checks_wait_for_each_other.py.
