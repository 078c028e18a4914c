# decline-repaired-for-its-gateways-words: a workflow that gave up was repaired though nothing had changed

**Closed** by [the rule for declines](../declines.md), which asks no opaque service again. What follows is from before that.

## How it showed

Seeds 4784694783704 and 4784694791787 of the simulator did not settle. In each, a workflow gave up while nobody else was at work. Attempt after attempt ended with Sluice's error "its call of charge was undone when that was validated", and never with its own.

**Open.** Nothing wrong is committed. Most such workflows only run once more, and then end with their own error.

## Who found it

A developer, with [fresh seeds](../fresh-seeds.md).

## Cause

The ledger refused a credit for its ceiling, and the run then read that account's balance. To validate the decline, the gateway repeated the credit. It now had the balance, so it refused the credit itself, in its own words.
Since [decline-on-a-refusals-words](decline-on-a-refusals-words.md) a refusal must come twice in the same words, so the run was repaired. These workflows derive their amounts from what they are told.
The next run therefore replaced a charge, and [the guard](decline-guard-fails-a-rightful-run.md) ended it.

## What was tried

1. The repeat of an entry that the service had refused went to the service, even if a balance that was read since would refuse it. Both seeds passed.
   But it [made a lone workflow end with `OVERLOADED`](repeated-entry-meets-its-own-version.md) on the kind of ledger that the manual recommends, so it was undone.
   Of a tester's 600 random lone declines, 87 had needed fewer runs with it, 14 had needed more, and three had ended with `OVERLOADED`.
2. The same was done only for a refusal that came with neither a balance nor a version. That cured the new bug, and the test below and seed 4784694783704 passed.
   But seed 4784694791787 still did not settle, so this was only half a fix, and it was not kept.

It has not been tried to leave an account's version out of the words that are compared. A workflow may act on any part of them.

## Tests

`TestADeclineIsNotRepairedBecauseItsGatewayWouldWordARefusalOtherwise` in `internal/gateway` is expected to fail. The two seeds are not among `foundBugs`.
Two tests beside it hold for any fix: the run must still be repaired if the ledger now accepts the credit, or gives another reason.
