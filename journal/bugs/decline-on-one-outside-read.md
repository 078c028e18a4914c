# A decline joined a read to a later record or reversible call

## How it showed

A tester of waits found it. A run read "not paid". Another program marked the invoice as paid, and only then shipped. The run learnt of the shipment from a record, or from a reversible call that succeeded,
and failed for good with "shipped, but never paid". It was the fourth wrong decline to come through an answer that was spared its second pass.

Two more instances had a balance in the read's place. A run saw a balance, another program paid in, and a workflow noted that in a record.
The decline was accepted on the note and the old balance, whether the run read the note itself or was told of it by a repair. The randomized test below shows both.

## Cause

Only answers that other programs can change were compared in time, and four separate cases said which of those needed no repeat. But a read is the one moment only if every other answer was true by then.

## Fix

One rule has replaced those cases (`gateway/recheck.go`): **each answer must come in reply to a question that was put after all the others had first been given.** All were then true when the last was first given.
The gateway notes when each question was put and answered, and repeats the opaque reads and refusals that break the rule. Whatever it has from before a wait, or from another gateway, was never asked for here.
This applies at every level, since it changes only what one gateway asks before it seals.

The ledger is asked again if any answer may be newer than the balance. From level 3, the log does not take a repair's values for those of one moment if an entry from outside has shown since.

One kind of answer is still exempt from the repeat, which is [decline-on-a-standing-call](decline-on-a-standing-call.md).

## Tests

`TestEveryAcceptedDeclineSawOneMoment` in `internal/gateway` plays a thousand random functions, while another program and another workflow change things between any two steps. It holds each accepted decline against all the states that there were.
Beside it are `TestADeclineDoesNotJoinAReadToALaterReversibleCall` and `TestADeclineDoesNotJoinABalanceToALaterCommit`.

Three older tests have changed:

- `TestADeclineEndsThoughItsReadLiesUnderACallWithAFreshRequestID` expects one run, where it expected two.
- `TestADeclineWithAFreshRequestIDIsRepairedIfItsRefusalIsLifted` gives its read a fresh id too. Otherwise the second run's refusal is its last answer, and the decline is valid at that moment.
- One script of `TestAWorkflowMayDeclineOnOneRefusalThatHasARequestID` passed only because a later call's result was ignored. It is now expected to fail, and its place has gone to a call on another resource.

## Cost

A function that reads, makes a reversible call and raises has its read made twice. If the call lies on the read's resource, it is undone and made once more, with no repair.
A decline on a balance and a later answer takes one more load from the ledger.

More declines cannot be validated, and end with `OVERLOADED`: those whose one read [shows their own undos](decline-sees-its-own-undos.md), or [differs each time and is followed by a call that is always new](numbered-reads-never-decline.md).
