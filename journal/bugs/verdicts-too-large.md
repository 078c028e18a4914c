# A report of verdicts could outgrow a message

## How it showed

When 100 workflows went stale on a row of 900 kB, the lane's gateway panicked with `the message is too large`. Each successor recalled the same verdicts, and panicked too.

## Cause

A stale verdict carries the row that it found, and the relay put all the verdicts of one request in one command.

## Fix

The relay cuts its report into commands of about 1 MiB. That covers fresh and recalled verdicts alike, and those that an earlier release has stored.

## Tests

`TestLargeVerdictsAreReportedInSeveralCommands` in `internal/gateway/relay`, and `TestVerdictsTooLarge` in `internal/lab/repro`, which runs both original scripts.

## Cost

None.

## The attempt to break it

This was only read. The parts of a report go in order, and the log takes a verdict only for the next number, so a lost part is fetched again. Nothing was found.

## Who found it

A reviewer of delivery found it at 1ecd375.
