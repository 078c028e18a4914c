# version-passes-for-an-id: a retry commits on its cancelled order, which has a new version

**Open.** Found by the model that fixed [undos-body-hides-a-cancelled-order](undos-body-hides-a-cancelled-order.md).

An undo posts an order's number and `{@result.version}` to `/cancel`. The supplier answers the retry with the cancelled order, at version 2, and the workflow commits.
The same goes for [a function](commits-on-its-cancelled-order.md), whose undo is given the whole result.

**Cause.** With a constant path, any value from the result tells two undos apart.

No fix was built. A refund that posts a customer and `{@result.id}` has the same template and the same traffic, and must commit. So only the configuration can say which value is an id.
The safe rule would make every such tool state `never_returns_undone`.

**Test.** `TestAVersionInAnUndosBodyDoesNotPassForAnID` and `TestARetryDoesNotCommitOnTheCancelledOrderThatAFunctionReturns` are expected to fail.
