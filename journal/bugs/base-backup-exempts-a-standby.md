# base-backup-exempts-a-standby: a primary that is restored from a base backup confirms commits without a listed standby

**Open.** Found by a model that tested the operator's tools from outside.

## How it showed

A base backup was taken after a failover, before the old primary had rejoined. The primary was later restored from it while the standby was down, and the gateway ran throughout. Commits were confirmed without that standby, which lacked them once it was promoted.

## Promise

R3, and that a commit is confirmed once every listed standby has it.

## Cause

A physical restore keeps `xmin`, so the deleted note of where the primary was counts as an original, and `standbyOf` lasts only for one run of the primary. See pgdriver/superseded.go and `logEnd.exempts`. The fix of [old-dump-exempts-a-standby](old-dump-exempts-a-standby.md) covers only dumps.

## Tests

The script is internal/lab/repro/scripts/databases/base_backup_exempts_a_standby.py.
