# version-passes-for-an-id: a retry commits on its cancelled order, which has a new version

**Fixed.** Found by the model that fixed [undos-body-hides-a-cancelled-order](undos-body-hides-a-cancelled-order.md).

An undo posts an order's number and `{@result.version}` to `/cancel`. The supplier answers the retry with the cancelled order, at version 2, and the workflow commits.
The same goes for [a function](commits-on-its-cancelled-order.md), whose undo is given the whole result.

**Cause.** With a constant path, any value from the result told two undos apart.

**Fix.** Only an id does, and `traces/id.go` lists what is one. An undo must name what it undoes, so its only value is the id. Among several values, the id is the one that is called `id`, or is named after its tool, as `charge_id` is.
With no id, a retry on the same resources fails before its commit, and its error says how to give one.

| other rules, on paper | why not |
| --- | --- |
| every such tool must state `never_returns_undone` | we first took this for the only safe rule. It fails each retry of a refund that posts `{@result.id}`, and a function has no such key |
| all values must differ | a new order has the same customer, and is at version 1 too |
| any name that ends in `id` | a cancelled order has a new `request_id` and a new `version_id` |

**Test.** `TestAVersionInAnUndosBodyDoesNotPassForAnID`, `TestARetryDoesNotCommitOnTheCancelledOrderThatAFunctionReturns` and `TestOnlyAnIDTellsApartTwoUndosWithAConstantPath`.

**Cost.** It needs level 5. A function that leaves a trace, and returns its id among other values under a name such as `reference`, must call that `id` for a retry to commit.
A function that returns nothing but a version breaks its documented duty to return an id, and is not caught.
