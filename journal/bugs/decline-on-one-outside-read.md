# decline-on-one-outside-read: a decline can join a read to a later reversible call, or a balance to a later record

This bug is open.

## How it showed

A tester of waits found it. A run read "not paid". Another program marked the invoice as paid, and only then shipped. The run learnt of the shipment from a reversible call that succeeded,
and failed for good with "shipped, but never paid". The same story with a record in that call's place is [open too](decline-joins-a-later-commit.md).

A randomized test showed two more instances, with a balance in the read's place. A run saw a balance, another program paid in, and a workflow noted that in a record.
The decline was accepted on the note and the old balance, whether the run read the note itself or was told of it by a repair.

## Cause

The gateway spares a read its repeat if it came after the other answers that it compares, and a call that succeeded is not among those (`recheck` in `gateway/recheck.go`).
Likewise it asks the ledger again only if the run has read something else that other programs write. But an answer marks the one moment only if every other answer was true by then.

## What was tried

Commit af53f2b0 put one rule in place of those cases: each answer must come in reply to a question that was put after all the others had first been given. The tests below passed with it.
It was undone, because a tester of recent fixes found that it did more harm than this bug, and with no rival and no fault:

- To repeat even a single read, the gateway undid the call that lay on it and made that call again. A service that refused the duplicate led the function [to a wrong commit](decline-commits-on-its-own-undo.md).
  Later calls on other resources, such as a charge, were made and undone twice.
- A decline on a busy balance [was repaired without end](busy-balance-never-declines.md), and held up other workflows.
- A person who said no [was asked again](no-is-asked-again-after-the-check.md) if the one read had a version number.

The rule itself still looks right. A second attempt must not make a call again unless a call that has to be repeated lies on top of it, and must spare a balance that was loaded after all the other answers.
Meanwhile, learn the later fact from a read with `resources`.

## Tests

`TestADeclineDoesNotJoinAReadToALaterReversibleCall` and `TestADeclineDoesNotJoinABalanceToALaterCommit`, in `internal/gateway`, are expected to fail.
So is `TestEveryAcceptedDeclineSawOneMoment`, which plays a thousand random functions while another program and another workflow change things between any two steps.
It holds each accepted decline against all the states that there were.

## The attempt to break it

The finder's script passed in all 12 cases on three replicas and two gateways. About 2,600 random workflows then mixed reads, refusals, reversible calls, records, pauses and outages while another program and another workflow changed their answers, half of them under 20 kills of gateways and leaders. None of the 2,308 accepted declines was wrong, and no call was left standing. But a comparison with the commit before the fix showed that the fix has brought new bugs. A decline on a busy balance and a later answer is repaired without end while it holds its claims (busy-balance-never-declines). A service that refuses an order number which it has seen makes a declining workflow report that refusal, or commit on it (decline-commits-on-its-own-undo). A function that reads a customer, opens an order for that customer, charges a card and raises now charges and refunds the card twice.
