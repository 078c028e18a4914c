# unlisted-data-fault-is-tried-for-ever: a bad value whose error is not on the list is tried for ever

**Open.** It is the cost of [the rule for refusals](../what-is-a-refusal.md), under which 0.5.0's refusal became a retry. A model that tried to break the rule named it.

**How it shows.** A reversible statement casts a caller's text to `regclass`, and PostgreSQL answers 42P01. The submission is tried until an operator cancels it, and the next one for its resource waits. An error from PL/Python is reported to do the same. The script does not need that language.

**Cause.** Only a listed state and routine count as the data's fault. Nothing tells these errors from those of a broken statement or a missing table.

**What is left to try.** To lengthen the list [again](bad-search-is-tried-for-ever.md), or to park a call that keeps failing while others of its statement succeed.

**Test.** `slow/record/unlisted_data_fault_is_tried_for_ever.py`, which is expected to fail.
