# fraction-is-not-in-a-set: in Python, a set of floats lacks an untyped fraction that equals its member

**Open.** It is what remains in Python of [decimal-compares-wrong](decimal-compares-wrong.md). The author of that fix named it.

**How it shows.** A service answers `{"score": 0.8}`. `score == 0.8` is true, but `score in {0.8}` is false, and a dict with that key finds nothing. The workflow commits what it has decided.

**Cause.** The fraction equals both the float and `Decimal("0.8")`, whose hashes differ. It has the second's.

**What is left to try.** No hash serves both. A hash that raises an error would end the silence, but break every set of amounts. A declared `float` avoids it.

**Test.** `slow/clients/fraction_is_not_in_a_set.py`, which is expected to fail.
