# reports-stall-the-whole-cluster: repairs of large searches stop every commit

**Open.** Found by a model that tested the core from outside.

**How it showed.** Thirty workflows listed 50,000 records while ten changed each second. An unrelated write then took 10 s.

**Cause,** by reading. One entry validates and claims every record that each waiting seal has found.

**What is left to try.** No fix has been tried. An entry's work needs a bound, and a search could claim only its range.

**Test.** The script `core/reports_stall_the_whole_cluster.py`, which CI expects to fail.
