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
