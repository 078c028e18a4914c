# search-with-a-limit-is-too-large-after-writes: a search for one record is too large

**Open.** Found by a model that tested the core from outside.

**How it showed.** A workflow repeated `find(limit=1)` and `discard` on records of 50 kB. Its 21st search failed as too large.

**Cause,** by reading. The limit is raised by one for each key that the run has written, and their old values count against the bound.

**What is left to try.** No fix has been tried. The listing could skip the keys that the run has replaced.

**Test.** The script `core/search_with_a_limit_is_too_large_after_writes.py`, which CI expects to fail.
