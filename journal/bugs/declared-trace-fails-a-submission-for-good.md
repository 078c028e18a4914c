# With `undo_leaves_trace`, a worker's death or an outage fails a submitted workflow for good

**Closed** by [the rule for undo traces](../undo-traces.md). What follows is from before that.

This bug is open.

## How it showed

A tester found it, with real processes. A submitted workflow opened an order through a tool with `undo_leaves_trace`. Its worker was then killed, or another service was down for 3 s. The workflow failed for good, with its order cancelled.
But a worker's death is promised to cost only an attempt, and an outage to be retried without limit. In the outage the workflow also opened and cancelled four orders before it failed.

## Cause

The lost attempt's call is undone, and [the rule for a declared trace](repair-commits-on-its-own-undo.md#what-was-tried) then admits no seal of that workflow id. The rule acts only at the seal, so the attempts until then still make calls.

## What was considered

**Removing the rule** brings back a wrong commit, which is worse. Without the key, both of the tester's workflows paid for a cancelled order on a service that still lists it.

**Parking the workflow** would keep neither promise. A retry meets the same trace, so it must either be refused again, which leaves an operator only `cancel`, or be let through, which is the wrong commit.

What is left to try is to keep such a call standing for the next attempt, as is done over a wait for a person. That needs a rule for a call that has no answer yet when its worker dies.

## The safe way

Have the service's reads leave cancelled entries out, and use `{@key}` as the number, so that the tool needs no declaration. Or make the tool irreversible. Otherwise submit the work again after this failure, with another id and another order number.

## Tests

In `internal/gateway`, `TestASubmissionWithADeclaredTraceOutlivesItsWorker` is expected to fail.
