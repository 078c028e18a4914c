# undos-body-hides-a-cancelled-order: a workflow commits on its own cancelled order

**Fixed.** Found by a model that was asked to break an earlier fix.

An undo's path named an order, and its body had the order's version. After a repair the supplier returned the cancelled order at version 2, and the workflow committed and mailed.

**Cause.** Any value from the result told two undos apart, even one that the undo itself changes.

**Fix.** If an undo's path has an argument or a value from the result, only the path counts.
With a constant path, nothing says which of the body's values is an id, so a version there still passes for one.

**Test.** `TestOnlyItsPathTellsAnUndoApartIfThatNamesSomething`.

**Cost.** A tool that leaves a trace, whose undo has only a customer in its path and the order's id in its body, needs `never_returns_undone` for a retry to commit.

**The attempt to break it,** by a model that had not written it. With the version in the undo's query, or in If-Match beside an argument in the path, a retry that got the cancelled order aborted.
