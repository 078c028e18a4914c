# `after_commit` confirmed an order whose write had been dropped

## How it showed

A tester of the clients suspected it from the code, and a test showed it in Python and TypeScript. A transactional function wrote an order, called `after_commit` to confirm it, and then raised.
The workflow caught the error and committed. The order was dropped, and the confirmation ran.

## Cause

A function that raises ends its workflow only if it has changed something that cannot be dropped. Calls and submissions counted, and `after_commit` did not. An agent's tool had the same gap: its model was told that the call had changed nothing.

## Fix

`after_commit` counts as a change, as a submission does. Go has no such function.

## Tests

The tests of a function that raised, in `test_durable.py` and `durable.test.ts`.

## Cost

Such a workflow now ends with the function's error.

## The attempt to break it

In Python and TypeScript a transactional function that raised after after_commit ended its workflow and the action never ran, also when an outer function caught the error, and in Python when a bound thread had registered it. In Python a workflow that caught the error of another function, which had registered nothing, committed and ran the action once. Nothing broke.
