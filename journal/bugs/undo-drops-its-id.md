# undo-drops-its-id: an undo goes out as a bare `DELETE /orders`

## How it showed

A tester of the clients found it. An undo had the query parameter `id:{@result.id},site:{site}`, and a call left `site` out. After the abort the service got `DELETE /orders` with no query, and nothing was parked.

## Cause

A parameter with a missing value is left out, so a call is refused if it gives only some of a parameter's arguments. That check did not count what the runtime supplies as given.
The checks at the call also took `{@arguments.site}` for a value that was still to come, in paths and texts too.

## Fix

A value that the runtime will supply counts as given, in queries and headers. `{@arguments.site}` is checked as `{site}` is. Only the gateway that takes a call judges it, so this holds at every protocol level.

## Tests

`TestAValueOfTheRuntimeIsNotLostWithAMissingArgument` in internal/catalog. Nobody else has yet tried to break the fix.

## Cost

Such a call must give the argument. The undo of a call that an older gateway has taken still goes out as it did.

## The attempt to break it

A tester only read the change, and did not try it on a running cluster. That found nothing.
