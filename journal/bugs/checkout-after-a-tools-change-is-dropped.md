# checkout-after-a-tools-change-is-dropped: a cart commits unpaid after a configured tool has added to it

**Open.** Found by a model that tested the clients and connectors from outside.

## How it showed

A model checked out a cart of 1, added 2 with a configured `add` tool, and checked out again. In all four adapters the second checkout was answered as a repeat, and the workflow committed with 3 in the cart and 1 paid.
[The contract](../../docs/contract.md#a-repeated-call) says that such a workflow aborts, since it "has since changed what that call acted on". 0.3.0 has it too.

## Cause

The rule has two halves, and this falls between them. The SDK's `builds_on` (`_agents/effects.py`, and `#runsAgain` in `agents/conversation.ts`) sees only later writes through a collection's methods.
The gateway's `checkSkipped` sees later tools, but `skipped_before` and `toolCalls` leave the first call's reads of records out of `calls`.

## Proposed rule

A `SkippedRepeat` names every record and search that the first call read, and the gateway compares those with the later calls too.

## Tests

The script is internal/lab/repro/scripts/clients/checkout_after_a_tools_change_is_dropped.py.
