# submit-after-its-function-raised: a refused order was shipped

## How it showed

A tester of the clients and connectors found it, in Python and TypeScript. A transactional function gathered its items, each of which took stock, read and submitted a workflow. One item was refused
while another was in its read. The workflow caught the refusal, and the other item then submitted. The stock was not taken, and the crate was shipped. `after_commit` and a plain `tx.call` did the same.

## Cause

Only records and hosted functions asked whether the function that the code belonged to had raised.

## Fix

Every change asks, at the place where it joins the run. [nested-refusal-keeps-sibling-write](nested-refusal-keeps-sibling-write.md) has the rule, the tests and the cost.

## The attempt to break it

A late submission and a late after_commit from a nested function's sibling took effect before the fix, and no longer do, in Python and TypeScript. Nothing was found.
