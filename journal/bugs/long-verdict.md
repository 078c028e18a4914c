# long-verdict: a store's verdict was not read, and its records stayed locked

## How it showed

A tester of the connectors found it. A workflow read a record of an HTTP store, and another program made that record 300 kB long. The commit got no answer, later workflows on the
record passed their deadlines, and nothing was parked.

## Cause

The store's `stale` verdict quoted the record, as its contract asks, and so was longer than `max_answer`. The driver took that for no verdict, and the store repeated it to each resend.

## Fix

A verdict may have 64 MiB, and the contract says so. A `found` that is longer than `max_answer` is dropped, so the gateway loads the record, and says if it is still too long.

## Tests

`TestAVerdictCountsThoughWhatItFoundIsLongerThanMaxAnswer`, in `internal/gateway/driver/httpdriver`.

## Cost

A store can make a gateway hold up to 64 MiB for each decide request in flight.

## The attempt to break it

The finder's script was run again. The workflow whose record had grown to 300 kB aborted with a clear error, and a later workflow on that record committed.
