# decline-repaired-for-its-gateways-words: a workflow that gave up was repaired though nothing had changed

## How it showed

Seeds 4784694783704 and 4784694791787 of the simulator did not settle. In each, a workflow gave up while nobody else was at work. Attempt after attempt ended with Sluice's error "its call of charge was undone when that was validated", and never with its own.

## Who found it

A developer, with [fresh seeds](../fresh-seeds.md).

## Cause

The ledger refused a credit for its ceiling, and the run then read that account's balance. To validate the decline, the gateway repeated the credit. It now had the balance, so it refused the credit itself, in its own words.
Since [decline-on-a-refusals-words](decline-on-a-refusals-words.md) a refusal must come twice in the same words, so the run was repaired. These workflows derive their amounts from what they are told.
The next run therefore replaced a charge, and [the guard](decline-guard-fails-a-rightful-run.md) ended it.

## Fix

The repeat of an entry that the service has refused goes to the service, even if a balance that was read since would refuse it (`setBalanceAside` in `gateway/recheck.go`). The words must still be the same, and the guard is unchanged.
Only level 3 compares the words, so only level 3 has the fix.

An attempt that was adopted after a wait loads the balance before any entry. Its gateway refuses such a credit the first time too, so there is nothing to repeat.

## Tests

`TestADeclineIsNotRepairedBecauseItsGatewayWouldWordARefusalOtherwise` in `internal/gateway`, and the seeds. Two tests beside it see that the run is still repaired if the ledger now accepts the credit, or gives another reason.

## Cost

The service gets the repeat, as it does that of any other refusal. That is two requests, since the second has the account to itself.

## The attempt to break it

A tester attacked the fix. A tester compared 600 random lone declines with those of the commit before. 87 need fewer runs and 14 need more, and three now end with OVERLOADED in place of their own error (repeated-entry-meets-its-own-version). The fix is better than its bug if refusals carry no version, and worse for some workflows if they do. No money was lost.
