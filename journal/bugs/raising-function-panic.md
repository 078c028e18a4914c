# A function that kept raising could panic its gateway

## How it showed

A keyed reversible function kept raising, and its caller's stream ended before the third failure. The gateway, which was a replica too, panicked on a nil answer.

## Cause

The abort that follows the third failure ran under the stream's context, and returned a bare `context.Canceled`. `Attempt.Answer` expected an answer, a typed error or an outcome, and had none.

## Fix

`giveUp` reports a failed abort as `UNAVAILABLE`, and keeps any outcome that the attempt has. `Answer` treats every untyped error in that way too. The worker resumes the attempt elsewhere, or its lease ends it. This applies at every level.

## Tests

`TestHostileAFunctionThatKeepsRaisingAfterItsCallerLeftDoesNotCrashTheNode` in `cmd/sluice`.

## Cost

None.

## The attempt to break it

A caller was made to leave during the first, the second and the third failure, on another gateway than its worker's. No node panicked, and the call was undone each time. That was run once and not kept, and the commit's use of `giveUp` was not tried. The test lost only its mark.

## Who found it

A reviewer of security found it at 1ecd375.
