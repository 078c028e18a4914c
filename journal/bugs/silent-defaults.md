# silent-defaults

## How it showed

These five were found by reading, beside [refusal-after-commit](refusal-after-commit.md).

1. `dedupe = "none"` was the default, so a lost answer parked an effect in doubt although its author had never chosen that.
2. A blind add committed, and was then parked because its record held no integer. The rest of its workflow had gone out.
3. Another program spent a pending credit, whose undo was then refused and parked.
4. A tool or function with no `resources` was isolated from nothing. So a workflow could commit on a refusal that another's pending hold had caused.
5. Another program wrote to a store that does not decide. Sluice's next write was parked after its commit, or an equal write was taken for Sluice's own.

## Cause

In each, the file said nothing, and Sluice assumed the convenient answer. Blind adds followed from `never_refuses`, which says nothing about what the records hold.

## Fix

1. `dedupe` is required of every tool and function that changes something.
2. An add is blind only with `always_integer = true`. Otherwise it loads its record, and is refused at the call. Either form was always valid in the log, so this needs no level.
3. Accounts that are credited need `sole_writer` or `never_refuses_undo`, or else `may_refuse`. The error names the other safe way, which is to pay the credit after the commit.
4. `resources` is required, and `[]` is the explicit word. A hold that names none has its tool's, now also when a workflow calls the hold itself.
5. A store that is written needs `decide`, or `never_refuses`, which now includes that no other program changes its records, or else `may_refuse`.

What remains cannot be prevented, because two executions look the same:

- With `dedupe = "none"`, a request that was lost and an answer that was lost.
- A refund under a finite `max`, where another program's entry does or does not come after Sluice's last look.
- Under `may_refuse`, "our write landed" and "their equal write landed", in a store that keeps no key.

The loss of a gateway also aborted a workflow that was in a reversible function with `dedupe="none"`. That is [unkeyed-function-loses-gateway](unkeyed-function-loses-gateway.md).

## Tests

`TestWhatIsAppliedOrDeclaredMustBeStated` in `internal/node`, `TestEachStatementIsAskedFor` and `TestAHoldThatIsCalledItselfHasTheResourcesOfItsTool` in `internal/catalog`,
and `TestAnAddReadsItsRecordUnlessThatIsDeclaredToBeAnInteger` in `internal/gateway`. The existing tests of blind adds now declare `always_integer`.

## Cost

An unbounded add in a stored configuration waits for its record's load until the file says `always_integer`.

## The attempt to break it

A credit with a `min` was taken for a debit, and so was asked for nothing. That was shown by a test, and is fixed: see [refusal-after-commit](refusal-after-commit.md).
The two changes that apply at level 2 were read. Neither enters the settings or a tool's terms, and replicas take an add and a call's resources as the gateway sends them, so no two replicas can disagree.
Two gateways can name one call differently, if it overlaps a hold that its run called itself. A run that moves between releases then makes that call again and undoes the first, as a repair does. A level would only move that moment to the switch.

## Who found it

A developer found it, while fixing or attacking related code.
