# busy-key-blocks-other-keys: one key's reversible calls fill a service's slots

**Fixed.**

## Who found it, and how it showed

A model that tested the connectors from outside. With `concurrency = 16` and 60 calls for one carrier, a call for an idle carrier waited for 42 s.

## Cause

A call gets its slot before its permit.

## Fix

A call names its key to the log, which estimates when each key's latest call will have its permit. Once calls have half of the slots, a call whose key has one waiting joins a queue for that key, and takes no slot. The rule is in `txn/slots.go`, from level 5.

| other option, on paper | why not |
| --- | --- |
| hand the call back while it waits | a call that is taken again passes the check of `concurrency` |
| get the permit before the call is logged | a permit lapses while its call waits for a slot. The call then waits for another in its slot, which keeps the slots full at half of the rate |
| never give a slot to a second waiting call | reads take their permits 10 s ahead, so a key with many reads would get one call in 10 s |

## Tests

The state machine's script `busy_key_leaves_half_of_the_slots`, and `TestTheLogIsToldWhatACallMayWaitForInItsSlot`. In `busy_key_blocks_other_keys.py` the idle carrier's workflow now takes under 0.1 s.

## What it cost

Up to half of `concurrency` fewer of one key's calls may wait before more are refused. The log looks at each such queue after every command.

**The attempt to break it,** by a model that had not written it. 30 calls for a key that got only 429s with Retry-After 30, at concurrency 16. Another key's calls took 0.2 s, the service's own time.
