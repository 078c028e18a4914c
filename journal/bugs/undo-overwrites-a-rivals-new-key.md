# undo-overwrites-a-rivals-new-key: an undo by key changes a row that a rival has inserted since

**Fixed.** It was what remained of [undo-erases-a-rivals-insert](undo-erases-a-rivals-insert.md), and was found by the model that fixed that.

**How it showed.** A reversible `UPDATE` found no row under its key. A rival inserted that key with a statement that had no `resources`, and committed. The first workflow aborted, and its undo updated the new row.

**Cause.** Such an insert did not wait for tools that only update by key, and nothing compared its key with those of their open calls.

**Fix.** The exception is gone. An insert without `resources` waits for the open calls of every reversible tool that reads or changes its table. Two inserts are still apart, so [audit lines](audit-lines-undo-each-others-workflows.md) do not wait for each other.
To derive the tool's resource from the inserted key was not tried, since it takes more guesses about the text of SQL.

**Test.** The script `undo_overwrites_a_rivals_new_key.py`.

**Cost.** A new order waits for all open payments, and [can fail a mail after a snapshot](new-order-fails-another-orders-mail.md), until its insert has `resources`.
