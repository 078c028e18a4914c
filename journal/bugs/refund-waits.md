# refund-waits: a refund waited behind a later call that kept failing

## How it showed

A workflow charged, and its next call got a 500 under its key every time. After the abort the refund came 35 s after that call if it was at another service. At the same
service there was no refund for as long as the key lasted, and nothing was parked.

## Cause

Undos go newest first, and the undo of a call with no answer waits for that answer. Within a service the order never lapsed.

## Fix

From protocol level 3, a call that keeps failing and holds up an older undo is listed by `sluice parked`, in doubt, and is still resent (`internal/txn/outbox/overdue.go`).
An answer takes it off the list, and the undos then go in their order. An operator who settles it lets them go too. The order of undos is exactly what it was at level 2.

The relay decides when a call is overdue (`isOverdue`): after half of `retry_timeout`, unless it looks like an outage. A service that fails every request may only have several bad keys,
so such calls are listed after three times `retry_timeout`.

One bad key and an outage give the same 500s when nothing else is sent. That rules out the two simpler fixes:

- **Letting the older undos pass** is wrong if the service was down, and the call had taken effect. It would be undone last. That fix was made first, and has been taken out, since undos are promised to go newest first.
- **Parking the call, and no longer sending it,** is wrong in the same execution. An outage is promised to drain with no operator.

A resend can take effect after an operator has found that the call had none. So `retry` and `give-up` first only stop the resends, and start a new round.

## Tests

`TestRefundWaits` and `TestAnOutageKeepsTheOrderOfUndos` in `internal/lab/repro`. The scripts `overdue_call_is_listed_and_resent`, `overdue_call_is_stopped_before_it_is_given_up` and `overdue_call_is_not_listed_at_level_2`.
`TestACallIsOverdueOnlyOnceAnOutageMayNotBeTheReason` in the relay.

The scripts `unanswered_call_holds_up_no_refund` and `unanswered_call_holds_up_no_refund_of_its_tool` pinned the first fix's order, and are gone. The first script above wants the opposite.

## Cost

Behind a key that always fails, a refund at the same service needs an operator, and one at another service still waits for `retry_timeout`.
During an outage, `sluice parked` and its metric can show calls that need nobody. There is one new table.

## The attempt to break it

The first fix was found to break the order of undos, within one service too. The present one was run against the original case, and in the simulator, whose operator resolves whatever is listed.
With real processes, 30 aborted attempts behind 45 s of 503s were never listed, and drained within 4 s of the outage's end.

A tester ran 21,357 attempts with 87 faults and 286 decisions of an operator. No undo was lost or out of order there, but the tester found [overdue-parked-in-same-round](overdue-parked-in-same-round.md).

## Who found it

A reviewer of services that refuse or keep failing found it at 1ecd375.
