# A busy tool with its own dedupe could not gain its statements after the upgrade

## How it showed

A tester of recent fixes found it, with real processes. The tool could not gain `resources = []`, so the cluster took no change while it was busy.

## Cause

The first fix of [stating-resources-changes-terms](stating-resources-changes-terms.md) compared with the stored digest, which the last release had made with `dedupe` in it.

## Fix

The gateway compares the two files, and marks the routes that agree. No stored digest is involved.

## Tests

`TestOnlyAStatementThatChangesNothingRestatesARoute`.

## Cost

None.

## The attempt to break it

The finder's script passes on a cluster that was upgraded from 1ecd375 under load. A file that added the statements and also changed the busy tool's path, or its dedupe, was refused, as it should be.
