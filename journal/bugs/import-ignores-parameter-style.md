# import-ignores-parameter-style: a drafted tool sent a list or an object in the wrong style

## How it showed

A tester found it. An OpenAPI document asked for `ids=1,2,3`, and the drafted tool sent `ids=1&ids=2&ids=3`, so a committed cancellation of three bookings cancelled one.
A `deepObject` filter was sent as JSON, and was ignored. An operation with its own `servers` was sent to the document's.

## Cause

The importer read neither `style`, `explode`, `content` nor a form's `encoding`, and read `servers` only at the top of the document.

## Fix

A drafted schema rules out each type of value that Sluice would spell in another way than the document, in a query or in a form's declared member. An operation is left out if it needs such a value,
if its path has a style other than `simple`, or if it has another server. A comment in the draft says what to write by hand.

## Tests

`TestADraftTakesNoValueThatItWouldMisspell` in internal/catalog/importer.

## Cost

Such parameters must be written by hand, even for a service that would have understood Sluice's spelling. Files that were drafted earlier are not changed.

## The attempt to break it

Enums and references are drafted, a form's list is ruled out, and lists in a path or a header are refused at the call. An operation's relative server URL is left out needlessly, and an older bug is [import-drops-a-parameter-named-n](import-drops-a-parameter-named-n.md).
