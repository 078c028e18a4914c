# quoted-word-makes-a-trigger-lock-its-table: a word in a string makes a trigger lock its table

**Fixed.** Found by a model that tried to break [the proofs for a trigger's rows](function-misses-a-replaced-row.md).

**Cause.** A body with `'create'` in it was taken to alter its tables, and so got no cursor.

**Fix.** Strings count only in code that may run them.

**Test.** The script `quoted_word_makes_a_trigger_lock_its_table.py`.

**Cost.** None measured. That entry says what is left.
