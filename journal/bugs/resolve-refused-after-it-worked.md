# An operator was told that a decision had been refused, after it had taken effect

## How it showed

A tester of the core found it, with real processes. The leader's reply to a `resolve` was lost. The only operator was told that the effect was not parked, though that very request had sent it again or given it up.

## Cause

A gateway sends an unanswered command again. The second copy was refused, and only its reply was heard.

## Fix

From level 3 the log remembers the last 1,000 such commands that took effect, and answers a copy with success. That covers `sluice resend` too.

## Tests

`TestAResolveThatIsSentAgainGetsItsFirstAnswer`.

## Cost

The state has a new field, of at most 8 kB.

## The attempt to break it

The finder's script passed. Then 600 parked effects were retried by 12 callers while the leader was killed six times, with and without a home. No decision was reported as refused, and each effect was made once.
