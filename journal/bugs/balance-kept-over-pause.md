# After a pause a workflow got the balance from before it

## How it showed

A charge was refused, the workflow paused with "please top up", and the customer did so. The next charge was refused without the ledger being asked, and the workflow failed for good.
The other way round, a workflow committed on a balance that had been paid out during its pause.

## Cause

An attempt may use a balance once the ledger has answered that attempt. Only a yes made it ask again, and then only for the accounts that it had read.

## Fix

A yes and an adoption now end a wait in the same way, in `endWaitForPerson`. It expires the attempt's readings, forgets the balance that it was last told, and notes the position.
The answer to an entry from before that position no longer counts as a reading, which mends the same fault after a yes. A debit that stands, and whose run reads no balance, needs no new answer.

## Tests

`TestAResumedWorkflowSeesATopUpThatWasMadeWhileItWasPaused`, `TestAResumedWorkflowReadsAFreshBalance`, the script `submission_asks_for_its_balance_after_a_pause`, and the mutant `balance-outlives-a-pause`.

## Cost

One more request to the ledger for each account that a resumed run reads.

## The attempt to break it

Run: charges that are accepted, refused by the balance and refused by the ledger, before and after pauses, on an account that does not change. The ledger's refusal showed [asked-again-after-a-refusal](asked-again-after-a-refusal.md).
The two tests lost only their marks, and the mutant is caught.

## Who found it

A reviewer of the transactions found it at 1ecd375.
