# commits-on-its-cancelled-order: a retry keeps the order that its undo has cancelled

**Fixed.** Found by a model that tested the connectors from outside.

A supplier answered a repeated number with the cancelled order, and the workflow mailed "is ordered". A stall or a plain repair led to it, with an HTTP tool or a function.

**Cause.** An undo that took nothing from `{@result}` had no digest, and so matched nothing.

**Fix.** Two undos count as the same unless they are known to differ. A function's whole result is compared. See [the rule](../all-that-a-run-is-told.md).

**Test.** `TestACallIsKeptOnlyIfItsUndoIsKnownToDifferFromOneThatWasMade`.

**Cost.** It needs level 5. A retry fails if its undo names only the same arguments, unless the tool states `never_returns_undone`. So does a function that returns the same result each time.

**The attempt to break it,** by a model that had not written it. An undo whose body takes the order's version from the result still lets a repair commit on the cancelled order. One with the call's key in its body was refused by tools check.
