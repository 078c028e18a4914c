# checkout-after-a-tools-change-is-dropped: a cart commits unpaid after a configured tool has added to it

**Fixed.** Found by a model that tested the clients and connectors from outside.

## How it showed

A model checked out a cart of 1, added 2 with a configured `add` tool, and checked out again. In all four adapters the second checkout was answered as a repeat, and the workflow committed with 3 in the cart and 1 paid.
[The contract](../../docs/contract.md#a-repeated-call) says that such a workflow aborts, since it "has since changed what that call acted on". 0.3.0 has it too.

## Cause

The rule has two halves, and this falls between them. The SDK's `builds_on` (`_agents/effects.py`, and `#runsAgain` in `agents/conversation.ts`) sees only later writes through a collection's methods.
The gateway's `checkSkipped` sees later tools, but `skipped_before` and `toolCalls` leave the first call's reads of records out of `calls`.

## Fix

[A repeat must be proved](../repeats-in-doubt.md). The adapter reads again each record and search that the first call used, so it no longer matters what changed them.
The commit also names those records, and the gateway refuses it if a tool has changed one, even back to its old value.
The same mistake hid a write by the workflow's own code between two runs of one conversation.

## Cost

A repeat that follows any change may read the first call's records again.

## Tests

The rows from "a checkout is repeated" on, in sdk/scenarios/testdata/repeats.json, which all four adapters play.
`test_the_workflows_own_write_between_two_runs_of_a_conversation_is_a_change`.
The script is internal/lab/repro/scripts/clients/checkout_after_a_tools_change_is_dropped.py.

**The attempt to break it,** by a model that had not written it. In three Python adapters a second checkout aborted after a raw put, and when it had read its cart with a tool. But a true repeat now aborts if the first call's own tool changed what it read (own-change-aborts-a-repeat), and a deposit that reads with a tool is made twice (read-tools-deposit-is-made-twice).
