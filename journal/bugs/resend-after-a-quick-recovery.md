# resend-after-a-quick-recovery: a home's recovery soon after a restore had mails sent twice

## How it showed

A tester of the core found it. Mails that a lost history had retried were left parked after a restore. Ten seconds later a home lost its majority, and was recovered.
Nothing had been resolved since, but `sluice resend --none-resolved` sent all those mails again. Two recoveries of homes within a minute were joined in the same way.

## Cause

The orderer took two losses for one if the second was dated before it heard of the first. `sluice recover` dates a loss a minute before the survivor's last entry, which is safe only for a key's lifetime.

## Fix

A home's `RECOVERED` names the last chunk that its state had applied. From protocol level 3, its loss is a later one if that chunk was sent after the orderer heard of the last loss.
Every home is fed a `TICK` a few times a second. The date still counts too, for a home that was cut off.

## Tests

`TestAResendSpeaksOnlyForTheLatestRecoveryOfAHome`, in `internal/txn`. Two of its cases had expected a resend for a home that ran after the first recovery and was only dated before it, which is this bug.
They now expect none, and the case that expects a resend has its home cut off before the first recovery.

## Cost

A change of rule, behind level 3, and two new fields.

## The attempt to break it

A second tester ran the finder's script again on real processes, and it held. A recovery from a survivor that had stopped just after the restore, and so knew little of what followed, was refused by `sluice recover`, as it should be.
