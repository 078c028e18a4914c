# undo-overwrites-a-rivals-new-key: an undo by key changes a row that a rival has inserted since

**Open.** It is what remains of [undo-erases-a-rivals-insert](undo-erases-a-rivals-insert.md), and was found by the model that fixed that.

A reversible `UPDATE` finds no row under its key. A rival inserts that key with a statement that has no `resources`, and commits. The first workflow aborts, and its undo updates the new row. With `resources` on the insert, it waits and nothing is lost.

**Cause.** Such an insert does not wait for tools that only update by key, and nothing compares its key with those of their open calls.

**An attempt that failed.** Every such insert waited for all open calls on its table. That [made workflows commit one at a time](audit-lines-undo-each-others-workflows.md), and was undone. To derive the tool's resource from the inserted key has not been tried.

**Test.** The script `undo_overwrites_a_rivals_new_key.py` is expected to fail.
