# half-a-parameter-is-null: a statement overwrites a name with NULL

## How it showed

A tester of the clients found it. A statement had the parameter `{first} {last}`, and a call gave only `first`. The name became NULL, and the workflow committed. The same template in an HTTP body failed at the call.

## Cause

The check that a request loses no value looked at bodies, queries and headers, and not at a statement's parameters.

## Fix

A call is refused if a parameter has only some of its values. One that has none is still NULL, as documented, since `%{word}%` is a usual way to write an optional filter. A text within a list or an object must have all of its values, as in a body.

## Tests

`TestAStatementsParameterHasAllOfItsValuesOrNone` in internal/catalog. Nobody else has yet tried to break the fix.

## Cost

Such a call must give all of the values.

## The attempt to break it

A tester only read the change, and did not try it on a running cluster. That found nothing.
