# rest-uses-up-a-readers-deadline: a wait for the rest of unnamed rows counts towards the default time-out

**Fixed.** Found by a model that tested the core from outside, and fixed by the same model. Nobody has tried to break the fix.

**How it showed.** In a load with no faults, workflows that had only got a row waited for "the rest of (unnamed rows of b)", and ended with `DEADLINE`. The same workflow committed if it also made any SQL read.

**Cause.** A gateway asks the log to stop the clock only for commands that may meet a rest. `MayClaimWidely` listed opaque reads and searches, and was not told of [the rests of unnamed rows](unnamed-rows-convoy.md).

**Fix.** It also lists each seal that a database decides. The scripts of `internal/txn` now use that function, where they had a copy of its rule.

**Test.** `unnamed_rest_puts_off_a_deadline`, and the script of this name.

**Cost.** Such a workflow may now outlast its default time-out by the length of a rest.
