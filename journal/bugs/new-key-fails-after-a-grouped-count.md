# new-key-fails-after-a-grouped-count: a put of a new key fails after a count by state

**Fixed.** Found by a model that tried to break [the rule by cells](../unchanged-since-the-snapshot.md#every-write-is-followed).

**Cause.** A grouped count with a parameter was no longer a total.

**Fix.** A count by one label is a total again.

**Test.** The script `new_key_fails_after_a_grouped_count.py`.

**Cost.** None measured. That entry says what is left.

**Since then** writes after a snapshot [are judged by table](../observed-tables.md), so this is a named refusal again. The script demands that refusal, and a commit after a `get` of the new key.
