# decline-reports-its-own-undo: a workflow gave the trace of its own order as its reason

## How it showed

A tester of recent fixes found it. A function looked for an order, opened it, read a price and raised. Its caller was told "you have ordered this already".

## Cause

The first form of [the guard](decline-commits-past-the-guard.md) let a second decline through unless a call had been refused.

## Fix

A run that may have seen the trace declines only with the first reason, or with as many calls of the tool. Otherwise its caller gets an error that quotes the first reason.

## Tests

`TestNoRunEndsOnTheTraceOfItsDeclinesCheck` in `internal/gateway`, and the finder's script.

## Cost

That is [not the function's own error](decline-sees-its-own-undos.md).

## The attempt to break it

The finder's cases now give the error that quotes the first reason. About 2,200 random declining functions (reads, refusals, holds, accounts, pauses and parallel calls; some with killed nodes, PostgreSQL or level 2) made no process panic, and nine in ten or more ended with their own error.
