# A workflow that was submitted with an unset field failed in any worker but a new Python one

## How it showed

A tester of recent fixes found it, as a regression of [made-default-arrives-set](made-default-arrives-set.md). Python submitted `Order(id=7)`, whose model has an optional note. A worker in Go or TypeScript, or one of the last release, took the workflow, and it failed for good with `ID_REUSED`.

## Cause

The gateway takes the list of unset fields out of the input that it gives such a worker. The worker began its attempt with that input, whose digest differed from the submission's. The test of the earlier fix stopped at the assignment.

## Fix

The list has no part in the digest of a submitted input (F7). So an id can also be submitted again across `sluice upgrade finish`, before which there is no list. The rule holds at every level, since no SDK sends the list at level 2.

## Tests

`TestTheListOfUnsetFieldsHasNoPartInASubmissionsIdentity` in internal/gateway. The finder's script passes with both languages.
Three nodes of the last release were also upgraded one by one. An id that was submitted before `sluice upgrade finish` was accepted again after it, and a Python worker of the last release committed a submission that had the list.

## Cost

Two submissions of one id count as the same if they differ only in the list, as when one leaves a field at its default and the other spells that default out. Pydantic also takes such models for equal. The first submission's list stands.

## The attempt to break it

The finder's script passes with Go and TypeScript workers. One id submitted again with the same input, or with a default spelled out, got the first outcome, and with another value it was refused.
