# cut-emoji-leaves-a-charge-standing: half of a surrogate pair in a result parks the undo

**Fixed.** Found by a model that tested the clients from outside.

## How it showed

A reversible TypeScript function returned a receipt and `name.slice(0, 4)`, which cut an emoji. The workflow aborted, and the undo was parked for want of the result.

## Cause

JavaScript writes half of a pair as an escape, which the gateway's parser refuses. The SDK had taken the result for JSON, so it salvaged nothing.

## Fix

The SDK makes the gateway's test of a function's result, and salvages the other members. Steps are not tested, since only the same SDK reads them.

## Cost

One more pass over a result's text.

## Tests

"half an emoji" in sdk/typescript/test/fidelity.test.ts, which failed before the fix.

**The attempt to break it,** by a model that had not written it. Put half of a pair in a TypeScript refusal's message and data, and in a Python function's result. The refusal arrived, and the undo ran.
