# A call that was only waiting failed because another was turned down

## How it showed

It was found by reading, and the script below shows it. Of two reversible calls side by side, the first waited for a lock and the second met a full backlog. The first then failed as `OVERLOADED` too.

## Cause

Every `LogCall` whose id was not above that of the last refused one was taken for a second copy of a refused command.

## Fix

From level 3 a command that has been waiting is not, since a second copy is turned down as it arrives and never gets to wait. The mark of the last refusal never moves back.

## Tests

The script `call_that_waits_outlasts_a_refused_one`.

## Cost

None.

## The attempt to break it

The fix was only read, and nothing was found in the order of a resend, a wait and a refusal. No existing test was changed.

## Who found it

A developer found it, while fixing or attacking related code.
