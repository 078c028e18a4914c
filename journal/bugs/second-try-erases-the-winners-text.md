# second-try-erases-the-winners-text: on a second try, a slow branch retracts the winner's stream

**Fixed.** Found by a model that tested the clients and connectors from outside.

## How it showed

Two branches of a submitted workflow streamed to one `send`. On its second try it committed "Do not ship it.", and the stream ended as "ship it."
[The guide](../../docs/frameworks.md#streams) says that after a retraction, what other branches have shown is sent again. 0.3.0 has it too.

## Cause

`stream_to` in `_tx/provisional.py` has each branch retract the last worker's text, and calls `send` itself, past the `Audience` of [the earlier fix](loser-erases-the-winners-text.md).
`openStream` in TypeScript's `run/run.ts` has the same line, but was not run.

## Fix

The last worker's text is retracted once for each `send`, when the first branch opens it. That holds too if only a repair opens it, where nothing was retracted before.

## Tests

"a second try retracts once" in sdk/python/tests/test_branches.py and sdk/typescript/test/tries.test.ts.
The script is internal/lab/repro/scripts/clients/second_try_erases_the_winners_text.py.

**The attempt to break it,** by a model that had not written it. In Python three branches streamed and failed twice each. On the third try one failed, one lost, and the winner opened its stream twice. The stream ended with exactly the winner's text, though the loser's word was still shown when result() returned.
