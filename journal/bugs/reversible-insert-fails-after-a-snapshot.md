# reversible-insert-fails-after-a-snapshot: a reversible insert with a dynamic trigger fails after any snapshot

**Fixed.** Found by a model that tried to break [the rule by cells](../unchanged-since-the-snapshot.md#every-write-is-followed).

**Cause.** Its trigger might have overwritten any table, and a reversible write hides a change.

**Fix.** Such an insert is judged by the read's result.

**Test.** The script `reversible_insert_fails_after_a_snapshot.py`.

**Cost.** None measured. That entry says what is left.
