# abort-misses-its-attempt: `sluice abort` said "aborted", and the workflow went on

## How it showed

A tester of the operator's tools found it. Forty submitted workflows kept being retried. Eleven of those that `sluice abort` had reported as aborted later committed.

## Cause

The command lists the open attempts and aborts each. One that had ended by itself in between answered with its own outcome, and the command took that for its success.

## Fix

The command [cancels the submission too](abort-passes-for-the-workers.md). For a workflow that is run directly it fails, and says to repeat it, unless each outcome has its own reason.

## Tests

The case "abort misses an attempt that is run directly" of `TestCommands` in `internal/tools/admin`, and the tests of that other entry. In the finder's script none of the 40 commits.

## Cost

None.

## The attempt to break it

None of 40 aborted submissions committed. An abort during a deciding call said truly which came first, for submitted and direct workflows whose call was accepted or refused.
