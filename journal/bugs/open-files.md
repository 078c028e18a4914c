# open-files: a replica could not restart with more tables than open files

## How it showed

A process that was only a replica, with a limit of 128 files and 161 tables, exited at its next start with `too many open files`.

## Cause

The limit reached the checkpoint's table cache only if the process was also a gateway.

## Fix

A replica that is given no share takes the limit of its process as its share.

## Tests

`TestOpenFiles` in `internal/lab/repro`.

## Cost

Such a replica accepts connections up to a quarter of its limit, as one beside a gateway does of its share.

## The attempt to break it

It was read, and not run with new cases. Nothing was found, and the original case is unchanged.
