# numbered-refusal-and-a-busy-row: other workflows could use up a decline's passes

## How it showed

A tester of recent fixes found it. A function met a refusal with a request id, read a PostgreSQL row that another workflow kept writing, and raised. One in ten ended with `OVERLOADED`.

## Cause

The seal that only checks dropped the attempt's claims on records. After each failed pass the row had changed, and its new answer came after the refusal, which could then not be spared.

## Fix

From the second pass on, the claims are kept.

## Tests

`TestALaterPassKeepsItsClaimsOnRecords` in `internal/gateway`. In the finder's script all 120 functions now end with their own error.

## Cost

Writers of that record wait for a later pass, as they did before.

## The attempt to break it

300 random declining functions with a busy PostgreSQL record and killed nodes all ended, with nothing left standing; the seven that did not end with their own error all had a refusal with a request id.
