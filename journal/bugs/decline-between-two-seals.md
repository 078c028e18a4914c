# A commit between a decline's two seals hid a payment from outside

## How it showed

A reviewer of the fix of [postgres-backlog](postgres-backlog.md) found it. A run read a balance of 10. Another program paid 100 in and marked an invoice as paid, and the run read that and gave up.
The decider confirmed the invoice. Then the invoice was opened again, and a workflow spent the 100. The ledger said 10, so the decline was accepted, though "paid, and only 10" had never been true.

## Cause

The decider's answer was about one moment, and the ledger's about a later one. An equal balance was taken to mean that it had not changed in between, although the log itself had committed a change.

## Fix

The log notes when it last learnt of an entry from outside on each account. If that is after the first seal, the second is sent back.
The gateway then asks the ledgers before the decider, as at level 2, for the rest of the attempt. Without such an entry the log knew the balance all along, and the first seal has checked it.

## Tests

`TestACommitBetweenADeclinesTwoSealsHidesNoPaymentFromOutside`, `TestADeclineOnABusyAccountNeedsFewSeals` and `TestADeclineIsNotAcceptedOnItsFirstSealAlone` in `internal/gateway`.

## Cost

On an account that other programs keep changing, a decline takes one more seal and one more load, and its repairs keep their claims while the ledger answers. There are four new fields in the protocol.

## The attempt to break it

With a real PostgreSQL as the decider and an HTTP ledger, another program paid in and marked an invoice, and a workflow spent the money while the ledger was being asked again. That was played 120 times with a balance, a check or a refused debit as the first read, and 18 times with two accounts, of which either was slow to load. No decline reported "paid, and too little money", so the fix held. No node was killed between the two seals.
