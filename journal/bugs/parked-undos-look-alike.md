# parked-undos-look-alike: an operator retried the wrong undo

## How it showed

A tester, acting as an operator, had two parked undos of one tool with the same arguments, and retried the wrong one.

## Cause

`sluice parked` showed neither an effect's key, by which its service knows it, nor the call that an undo reverses.

## Fix

The command, the console and `ListParked` show each effect's key, and for an undo the result of its call. While `redact` is set, the history withholds that result.

## Tests

`TestAParkedUndoShowsItsKeyAndTheResultOfItsCall` in `internal/gateway/apiserver`, and the case "parked undos that are alike" in `internal/tools/admin`.

## Cost

Two new fields in the API, and one more line for each effect. Like the arguments, the result is shown to every token that may list parked effects.

## The attempt to break it

The list of parked effects showed a different key for each of three effects. The result that it shows for an undo was not tried.

## Who found it

A developer found it, while fixing or attacking related code.
