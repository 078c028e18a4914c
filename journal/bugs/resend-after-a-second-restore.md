# resend-after-a-second-restore: a mail was sent twice, though the operator's word was true

## How it showed

A tester of the operator's commands found it. A mail was owed at a backup, and was then retried under a new key. The backup was restored, and the mail was parked.
The operator left it so, took a new backup, and later restored that. Nothing had been resolved since, but `sluice resend --none-resolved` sent the mail under its first key.

## Cause

One flag, `Inherited`, stood for both lost histories, and the operator had spoken only for the second.

## Fix

From protocol level 3, an effect that is still withheld at a later loss is marked `InheritedEarlier`, whether it is parked or waits for its turn, and no resend lets it go.
A home that did not have the latest loss is fed no `RESEND`. A restore of the orderer is always a later loss. A home's recovery is one if its backup was taken after the orderer
heard of the last, since a restore of all groups gives each home two `RESTORED` items for one event.

## Tests

`TestAResendLeavesWhatAnEarlierRestoreWithheld` and `TestAResendSpeaksOnlyForTheLatestRecoveryOfAHome`, in `internal/txn`.

## Cost

A change of rule and five new fields, behind level 3. What an earlier loss left parked must be resolved one effect at a time.
At first only clocks told two losses apart: see [resend-after-a-quick-recovery](resend-after-a-quick-recovery.md).

## The attempt to break it

With two homes and real processes, 4,000 effects were left parked after one restore, 4,000 more were committed, and a new backup was restored. A resend, with the orderer's leader and a replica of each home killed just after it, sent each of the newer effects under one key and none of the older. A recovery of the orderer 3 s after a restore, and of a home 70 s after one, also left the older effects parked. But if the home was lost within a minute of the restore, the resend let them go and mails were sent twice, which was reported as resend-after-a-quick-recovery.
