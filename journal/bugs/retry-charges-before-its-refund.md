# A retry charged again before the first charge was refunded

## How it showed

A workflow that was run directly charged a card, and then failed with a retryable error. Its SDK tried it again at once, and it charged again while the refund was still owed.
The same happened while the first charge was in doubt, and when the id was submitted after such an attempt. It was found in the attempt to break [submission-runs-again](submission-runs-again.md).

## Cause

Only a submission's grant waited for earlier undos. Any other call waited for them only by way of its resources, but entries on an account commute, and a tool may name no resource.

## Fix

From level 3 the log counts the undos that each id has in the outbox for each service. A new reversible call waits until that count is 0. A call in doubt has its undo behind it, so it counts too.
The rule is in the log, so it holds for every SDK and for HTTP.

## Tests

`TestARetryDoesNotChargeAgainBeforeItsRefund` in `internal/node`, and the script `retry_waits_for_its_refund`.

## Cost

There is a new table, with a row for each id and service that is owed an undo. A retry's call waits for the refund, and so does that of another branch of the id.
If the undo is parked, the attempt [aborts, and is told so](retry-behind-a-parked-undo.md).

## The attempt to break it

Run as scripts, each also with a restart after every entry: two branches that each want the service at which the other is owed an undo; an undo that needs the money which the waiting branch has spent;
a waiter at the head of a service's queue, and of an account's; a parked refund, which is then given up; and a call that is refused after its attempt has ended.
No deadlock was found, and nobody in a queue was held up. An undo that needs the waiter's money aborts the waiter. Behind a parked refund, the attempt ended with a `DEADLINE` that did not name that refund, which has since been fixed.
The scripts are `branches_wait_for_each_others_undos`, `wait_for_a_refund_holds_up_no_queue` and `wait_for_a_parked_refund_ends`. An approved attempt waits for the refund of the charge that it has yielded (`approved_call_waits_for_its_refund`). Every script is also played with an added home.

The fix made `TestAHoldWithoutItsIDFailsTheCall` fail. A hold whose answer has no id cannot be undone, so the SDK's retry waited behind that parked undo until its deadline, and the caller never saw the cause.
That error is no longer retryable for a workflow that is run directly. Before, each of its five attempts left a hold behind.
That check covered only a workflow's own hold, and not a renewal: see [renewal-without-an-id](renewal-without-an-id.md).

## Who found it

A developer found it, while fixing or attacking related code.
