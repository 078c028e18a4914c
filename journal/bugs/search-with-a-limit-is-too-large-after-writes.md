# search-with-a-limit-is-too-large-after-writes: a search for one record is too large

**Fixed.** Found by a model that tested the core from outside.

**How it showed.** A workflow repeated `find(limit=1)` and `discard` on records of 50 kB. Its 21st search failed as too large.

**Cause,** by reading. The limit is raised by one for each key that the run has written, and their old values count against the bound.

**Fix.** The query names the keys that the run has replaced, and the embedded store lists those without their values. A query is not logged, so this needs no protocol level.

**Test.** The script of this name, which CI plays.

**Cost.** A query carries those keys.

**The attempt to break it,** by a model that had not written it. Thirty searches and discards of 50 kB records, repaired after a rival changed, deleted and inserted among them, gave the right keys and values.
