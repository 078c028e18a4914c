# retention-and-reload: the guard refused a shop's nightly jobs, with no promise open

**Fixed.**

## Who found it, and how it showed

A model that tried situations from other products' bug reports. Once the SQL of `sluice tools check` had been run, `DROP TABLE` of last year's partition and `TRUNCATE` of the stock failed.

## Cause

A pin referred to its row by a foreign key, and PostgreSQL refuses both for a table that one refers to.

## Fix

Pins have no foreign keys. What they protected is now [prepared](../prepared-promises.md), or guarded by a trigger that refuses only while a promise is open.

## Test

`field/retention_and_reload.py`, on PostgreSQL 15 and 18. Its order refers to a customer, so its server now has `max_prepared_transactions`.

## What it cost

That setting.
