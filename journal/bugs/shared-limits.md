# shared-limits

## How it showed

One token declared 20,000 collections, after which every node took 1 GB, and no operator could remove them. Another took all 4,096 names of workflows, for good.

## Cause

Collections were bounded only in bytes, and each compiled four schemas. The names had one bound for all tokens, and nothing ever removed one.

## Fix

The schemas of collections are compiled once, and at most 4,096 collections are declared. `sluice config forget 'records.PATTERN'` removes those that have no embedded records.

From level 3 each token's name has 4,096 names of workflows. When those are used up, names that no worker offers and no submission has are forgotten.

The bounds on declarations, submissions and approval requests were a bug of their own, [shared-quotas](shared-quotas.md).

## Tests

The two tests in `cmd/sluice/hostile_collections_test.go`, `TestAnOperatorCanForgetCollectionsThatAreEmpty` and `TestNamesOfWorkflowsAreBoundedForEachOwnerAndCanBeReplaced`.

## Cost

A protocol level. A cluster that has over 4,096 declared collections still loads them, but takes no new declaration until some are forgotten.

## The attempt to break it

Functions were the same hole as collections, and that was run: 60,000 took 1 GB and were still loading after 8 s. One function with 300,000 resources was accepted too, and a call compares each with all the others.
At most 8,192 functions are now declared, with 256 resources each, and `sluice config forget` takes a pattern for functions as well: `TestDeclaredFunctionsAreBoundedAndCanBeForgottenTogether`.

## Who found it

A reviewer of security found it at 1ecd375.
