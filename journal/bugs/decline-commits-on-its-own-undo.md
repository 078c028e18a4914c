# decline-commits-on-its-own-undo: a function can be refused, and then commit, because the check of its decline undid its call

## How it showed

A tester of recent fixes found it. A function read a customer, opened order "PO-1" for that customer, and raised. The service refuses a number that it has seen, even for a cancelled order.
The caller was told "that order number exists already", and not the function's own error. A function that took the duplicate for "ordered already" committed and sent its mail,
though its only order had been cancelled. That also happened after a person had said no. There was no rival and no fault.

## Cause

To repeat the read, the gateway undoes the order that lies on its resource. The order is then made again under a new key, by a repair or by the gateway, and the service refuses it.
The function runs on that refusal, which only the check has caused.

## Fix

The check no longer makes an undone call again (`gateway/recheck.go`). The log first validates the run without ending it. The gateway then repeats the reads and the refused calls itself,
those beneath other calls last and from the end of the run to its start, so that each finds the calls that it found the first time. If all answer as before, a seal with nothing left to validate ends the attempt.
So neither a new id nor a busy record runs the function again after an undo. If an answer differs, [a guard](decline-commits-past-the-guard.md) takes over.

Two earlier rules, which only repeated more reads or fewer, were undone or were not enough.

## Tests

In `internal/gateway`: `TestAFunctionWithTwoReadsIsNotRefusedBecauseOfItsDeclinesCheck` and `TestABusyRecordCausesNoRepairOnceADeclinesCheckHasUndoneACall`.

## Cost

A decline that has answers to repeat takes one more entry in the log, and two if it must undo a call, since it then takes claims first. It takes fewer runs and fewer calls than before.
`Seal` and `Stale` each have a new field at level 3. At level 2 the records are validated last, so a busy one can still cause a repair there, under the guard.

## The attempt to break it

On three replicas and two gateways, about 1,700 random declining functions (reads, refusals, holds, accounts, pauses; with PostgreSQL, busy records, killed nodes and protocol level 2) never committed. But a restart of the gateway in the run after the check still commits on the check's undo, and a lone read that shows the second now has a repair remake the call, so the caller is told the duplicate's refusal.
