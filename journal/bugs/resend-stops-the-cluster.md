# resend-stops-the-cluster: a resend of a million effects stopped every replica

## How it showed

A tester of the operator's commands found it. After a restore, `sluice resend` of 1,000,000 effects let nothing commit for 23 s, or 43 s with a home. Leaders changed,
and the command reported a failure although it had taken effect.

## Cause

One step of the log sorted, loaded and queued every parked effect. The orderer did as much again for the proxies of its homes' effects.

## Fix

From protocol level 3 the command, and each sweep after it, reaches 1,024 parked effects, from a stored cursor. The ids of parked effects are kept in order in memory,
so a page of them no longer costs a sort of all. Until a sweep reaches it, an effect of the built-in home may still be resolved. A proxy may not, since its home may be ahead.

## Tests

`TestAResendOfALongBacklogIsSpreadOverSweeps`, in `internal/txn`. In the tester's run with a million effects, the longest gap between commits is now 0.3 s, as with no resend.

## Cost

A change of rule and two new fields, behind level 3. A million effects take two or three minutes to leave the list, and each parked effect takes about 12 more bytes of memory.

## The attempt to break it

8,000 parked effects in the built-in home and two others were resent, and the orderer's leader and a replica of each home were killed while 1,846 were still listed. Every effect arrived under one key, and nothing stayed parked or owed. Each of 40 attempts to give up a home's effect that was still listed was refused. The same held after a backup that was taken just after a resend had been restored and resent again. The length of the pauses with a million effects was not measured again.
