# empty-key-in-a-statement: committed rows are lost, since `{@key}` is empty

## How it showed

A tester of the clients found it. A bufferable statement made `INSERT ... ON CONFLICT DO NOTHING` with `{@key}` as the row's key. Five workflows committed, and the table had one row, whose key was `''`.

## Cause

Every held tool's request could name `{@key}`. But a bufferable statement is a step of its workflow's SQL transaction, and no effect of its own, so nothing gave it a key.

## Fix

A new configuration with such a statement is refused, and the error names three other ways. A stored one still loads, and the tool's calls are refused at every protocol level, since only the gateway that takes a call judges it.
To give each step a key was rejected, because a relay of the last release would still send `''`.

## Tests

`TestABufferableStatementHasNoKey` in internal/catalog. Nobody else has yet tried to break the fix.

## Cost

Such a tool cannot be called until it is changed. A workflow that an older gateway has taken is still applied with the empty key.

## The attempt to break it

A tester only read the change, and did not try it on a running cluster. That found nothing.
