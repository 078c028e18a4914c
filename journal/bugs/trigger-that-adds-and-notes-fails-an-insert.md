# trigger-that-adds-and-notes-fails-an-insert: an insert fails because its trigger adds to one column and sets another

**Fixed.** Found by a model that tried to break [the rule by cells](../unchanged-since-the-snapshot.md#every-write-is-followed).

**Cause.** An add was recognized only for a whole statement.

**Fix.** A trigger's adds are left out column by column.

**Test.** The script `trigger_that_adds_and_notes_fails_an_insert.py`.

**Cost.** None measured. That entry says what is left.

**Since then** writes after a snapshot [are judged by table](../observed-tables.md), so this is a named refusal again. The script demands that refusal, and a commit after the repeated read.
