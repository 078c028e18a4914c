# function-drops-a-delete-before-a-set: an order that was started anew kept its old lines

**Fixed.** Found by a model that tested the clients from outside.

## How it showed

The records were in PostgreSQL, where an order's lines went with it by `ON DELETE CASCADE`. A transactional function deleted an order and set it again. The new order committed with the old lines, which the same writes removed outside a function.

## Cause and fix

A function kept only a record's last write. It now sends every delete to a database: see [function-reorders-its-writes](function-reorders-its-writes.md).

## Cost

A program that deletes a record only so that it may `set` it now fires the delete's cascades and triggers, and a foreign key may refuse it. The changelog says so.

## Tests

`orderOfWrites` in sdk/scenarios/records_test.go. The script is internal/lab/repro/scripts/clients/function_drops_a_delete_before_a_set.py.
