# A refusal that still holds has a person asked again

## How it showed

**Open.** Seed 4097819520772 of the simulator did not settle in two minutes: one workflow was unfinished after 37 attempts. Nothing is lost or answered wrongly. The seed now passes by chance.

## Cause

A reversible call that was refused before a yes must be made again after it, since the refusal may have been lifted. The gateway leaves that to a repair, even if the service will refuse again.
The workflow's function chooses other arguments in each run, so the repair's effects need a new yes, after which its refusal is too old in turn. Played by hand, with a prompt yes each time, such an attempt aborted with `SERVICE_FAILED` in its fifth run.
In the seed, requests also [expire before the person answers](approvals-in-series.md) two times in three, and that ends each attempt.

## Fix

None was tried. The gateway could make the refused call again itself, as it does with yielded calls (`gateway/remake.go`), and involve the worker only if the answer differs.
A function that asks for the same effects when it gets the same answers keeps its yes.

## Tests

`TestOneYesIsEnoughIfARefusalStillHolds` in `internal/gateway`, which is expected to fail.

## Cost

A fresh seed from 4·10^12 on may fail, but few do.
