# reports-stall-the-whole-cluster: repairs of large searches stop every commit

**Fixed.** Found by a model that tested the core from outside.

**How it showed.** Thirty workflows listed 50,000 records while ten changed each second. An unrelated write then took 10 s.

**Cause,** by reading. One entry validates and claims every record that each waiting seal has found.

**Fix.** A repair that claims a range no longer claims each record in it too. Those claims were 1.5 million here, and the range's claim already kept the same writers out.

**Test.** `TestARepairClaimsARangeAndNotTheRecordsInIt`, and the script of this name. In one run on a crowded machine the longest unrelated commit took 3.4 s.

**Cost.** None. An entry's work still has no bound of its own: thirty such seals that arrive together are validated one after another, which takes about 2 s even with no change.

**The attempt to break it,** by a model that had not written it. Eight reports of two pages over 40 records beside four writers each summed rightly within two repairs. The large load was not run again.
