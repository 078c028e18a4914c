# open-files: a replica could not restart with more tables than open files

## How it showed

A process that was only a replica, with a limit of 128 files and 161 tables, exited at its next start with `too many open files`.

## Cause

The limit reached the checkpoint's table cache only if the process was also a gateway.
And Pebble leaves the tables that it evicts to goroutines that close them, up to a hundred for each. On a busy machine those fell behind.

## Fix

A replica that is given no share takes the limit of its process as its share.
A table waits to be opened while a quarter more are open than the cache keeps (`internal/replica/store/files.go`). It waits for 250 ms at most, since the others may all be in use.
The script failed once more on a crowded machine, probably because the closers were later than that. So an open that the system refuses for want of files is now tried again for 10 s, where it used to end the replica.

## Tests

`TestOpenFiles` in `internal/lab/repro`, and `TestTablesThatWaitToBeClosedCountAsOpen` in `internal/replica/store`.

## Cost

Such a replica accepts connections up to a quarter of its limit, as one beside a gateway does of its share.

## The attempt to break it

The original case, which is unchanged, was run on three busy cores, and still failed with `too many open files`. That found the second cause. Without its fix, the new test has 232 tables open for a cache of 64.

A tester ran its script again with 163 tables and 128 files, and it passed.

## Who found it

A reviewer of storage, homes and restores found it at 1ecd375.
