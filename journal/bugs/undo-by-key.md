# undo-by-key: an undo that names its order by `{@key}` undoes nothing

## How it showed

A tester of the clients found it. `PUT /orders/{@key}` had the undo `DELETE /orders/{@key}`. After an abort the undo named another order, got a 404, and counted as done. A SQL `DELETE` likewise removed no row. Both orders stood, and nothing was parked.

## Cause

An undo is an effect of its own, and rightly has a key of its own. One hole had both meanings, and the README advised `{@key}` as an order's number without a word about the undo.

## Fix

A new configuration may have `{@key}` in an undo only in the header that carries the service's keys. Anywhere else the author must choose: `{@result}` or an argument to name what is undone, or `{@undo_key}` for the undo's own key.
Sluice cannot guess which is meant, since an MCP server takes its idempotency key as an argument like any other.

A stored configuration still loads. There a call is refused if the mistake is certain: its undo is an HTTP `DELETE` with `{@key}` in its path, or a SQL `DELETE` with `{@key}` among its parameters.
Any other stored undo goes out as before, until `sluice tools check` or the next `sluice config apply` names it. A hole for the call's key was not added, since an undo does not store that key.

## Tests

`TestAnUndoCannotTakeItsKeyForThatOfItsCall` and `TestAnUndosOwnKeyCanBeRespelledWhileUndosAreOwed` in internal/catalog. Nobody else has yet tried to break the fix.

## Cost

An undo that rightly passes its own key must be respelled at the next change of the configuration. That does not change its tool's terms. `{@undo_key}` needs protocol level 3.

## The attempt to break it

A tester only read the change, and did not try it on a running cluster. That found nothing.
