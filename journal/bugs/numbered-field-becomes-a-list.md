# numbered-field-becomes-a-list: an add to a field with a number in it stored a list

## How it showed

A tester of the core found it. An add to `stars.5` of a record that lacked `stars` stored five nulls and a 1. Later adds to `stars.4` were refused as out of bounds.

## Cause

The library that sets a field takes a number in its path for a position, and makes a list where the parent is missing.

## Fix

A new configuration is refused if a part of an add's `field` is a number or a pattern. The error names the two safe ways: name each part, or use `get` and `put`. To change what such an add stores would have old and new replicas disagree about one logged operation. A configuration that is stored already goes on loading, and is refused when it is next applied.

## Tests

`TestAnAddMayNotMakeAListOfItsRecord` in `internal/catalog`. The finder's script is refused with that error, and its story ends rightly with named fields.

## Cost

An add can no longer reach into a list that exists. Its `get` and `put` do not commute.

## The attempt to break it

Fields with a number are refused. But a field with an @ inside a name is accepted and its adds commit without changing anything, and one with an empty part still stores a list: see add-to-a-field-with-an-at.
