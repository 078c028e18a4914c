# refund-lost-to-a-type: a charge that returned a tuple was never refunded

## How it showed

A reversible function returned a tuple, a date or a dataclass with no hint, a `Date` in TypeScript, or a struct in an interface in Go. Its workflow aborted, as it should, but the undo was parked for good, and the charge stood.

## Cause

The fix of [values-change](values-change.md) dropped such a result as if it had no JSON. Before that fix the undo was given the JSON.

## Fix

The worker sends the JSON together with the reason why the workflow must not have it. The gateway keeps the value for the undo, and tells the workflow that the result is lost. A value that would load as another one, such as a `Withdrawal` as a `Deposit`, is still dropped, since the undo would do the wrong thing.

The log's rules and rows are unchanged: a result has always had both fields.

## Tests

The scenario `a-result-that-would-change`, which every SDK plays, and `test_an_undo_is_given_plain_json_but_never_another_value`.

## Cost

A gateway of the previous release ignores the reason, so until it is replaced it gives the workflow the plain JSON, as it always did.

## The attempt to break it

Only read. The reason stays with the value when a call is forwarded or answered late, and a result that an operator gives has no reason, so it is not taken for lost.

## Who found it

A developer found it, while fixing or attacking related code.
