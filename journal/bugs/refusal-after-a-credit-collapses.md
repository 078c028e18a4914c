# refusal-after-a-credit-collapses: refused orders stop a popular row

**Open.** Found by a model that tested the core on PostgreSQL.

**How it showed.** At 1,000 orders a second, each credited one account, and a sixth were then refused a charge. The median wait was 96 s, and 5,101 of 25,111 failed. With the charge first it was 96 ms.

**Cause,** by reading. Not traced. Each refusal after a write is rehearsed, which probably takes the popular row's lock from the lane.

**What is left to try.** No fix has been tried. Trace what is repeated: the log had 60 commands for each commit, against 6.

**Test.** The script `databases/refusal_after_a_credit_collapses.py`, which CI expects to fail.
