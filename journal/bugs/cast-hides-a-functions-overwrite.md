# cast-hides-a-functions-overwrite: a function overwrites a snapshot's row whose key it casts

**Fixed.** Found by a model that tried to break [the rule by cells](../unchanged-since-the-snapshot.md#every-write-is-followed).

**Cause.** `WHERE day = p_at::date` was taken to fix the key to the argument, so two spellings of one day looked like two rows.

**Fix.** A cast ends the trail of a name.

**Test.** The script `cast_hides_a_functions_overwrite.py`.

**Cost.** None measured. That entry says what is left.
