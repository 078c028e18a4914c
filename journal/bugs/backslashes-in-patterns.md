# Two of the PostgreSQL driver's patterns matched nothing with `standard_conforming_strings = off`

## How it showed

A tester of the connectors suspected it from reading, and a test confirmed it. In such a database, a new relay could not end a frozen one's session, so the lane stood still. And a table whose default calls `set_config` was taken for plain, so what it left in the session passed to the next workflow.

## Cause

Both patterns had `\d` in an ordinary string, where that setting drops the backslash.

## Fix

They say `[0-9]`.

## Tests

`TestADatabaseWhoseStringsHaveEscapes`.

## Cost

None.

## The attempt to break it

The trials of settings, locks and hstores ran in a database with standard_conforming_strings off, and nothing failed for that reason. The ending of an earlier session of the lane was not tried there.

## Who found it

A developer found it, while fixing or attacking related code.
