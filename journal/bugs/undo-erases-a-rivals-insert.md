# undo-erases-a-rivals-insert: an undo deletes a row that another workflow has committed

**Fixed.** Found by a model that tried to break [the rule for statements without resources](../unnamed-statements.md#the-attempt-to-break-it).

**How it showed.** A workflow filled a cart, and its undo was `DELETE FROM lines WHERE cart = $1`. A rival added a line by an `INSERT` without `resources`, and committed. The first then aborted, and the line was gone.

**Cause.** The fix of [audit-lines-undo-each-others-workflows](audit-lines-undo-each-others-workflows.md) let every such insert pass every reversible statement.

**Fix.** It passes only those that do no more to its table than update rows by their whole primary key. It waits for the others, and for code whose tables are unknown.

**Test.** The scripts `undo_erases_a_rivals_insert.py` and `undo_updates_a_rivals_insert.py`.

**A wrong guess.** The first fix made it wait only for tools that delete. An undo that updates all of a cart overwrites the new line too.

**Cost.** An insert without `resources` waits for all open calls of such a tool, and can have them undone. With `resources` it waits only for those that share one.

[An undo by the new key](undo-overwrites-a-rivals-new-key.md) got past this fix, which that one has replaced.
