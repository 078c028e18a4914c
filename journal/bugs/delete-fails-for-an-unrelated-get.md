# delete-fails-for-an-unrelated-get: a delete fails for a snapshot's get of a row that it cannot reach

**Open.** Found by a model that tested the core from outside.

## How it showed

A snapshot got a line, which a rival changed. The caller got and deleted another order, with `ON DELETE CASCADE`, or a job whose delete trigger only calls `pg_notify`. Both failed with "could overwrite what get_lines returns".

## Promise

N2.

## Cause

In gateway/run/independent.go, `needsTables` is true for every delete. `cascadesInto` judges by table, and takes a trigger that notifies to reach all tables.

## Tests

The script is internal/lab/repro/scripts/record/delete_fails_for_an_unrelated_get.py.
