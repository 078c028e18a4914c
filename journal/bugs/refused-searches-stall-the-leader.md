# refused-searches-stall-the-leader: searches that are too large hold up every commit for seconds

**Fixed.**

A model that tested the core from outside found it. 400 callers searched 1,000 records of 58 kB with no limit. Their refusals took 6 s, unrelated commits waited 4 to 6 s, and the lead moved two or three times.

**Cause.** The embedded store first listed all the keys, which read 58 MB on the thread that decides commits. Only then did it apply the bound of 1 MiB. The validation of a search listed them all too, before it compared the first.

**Fix.** Both stop scanning once they have their answer. The replies are the same, so this needs no protocol level.
In two runs the refusals now took 1 s, an unrelated commit waited 0.2 s, and the lead stayed.

**Test.** `TestASearchScansNoFurtherThanItsAnswerNeeds`.

**Cost.** None. Entries still wait behind a queue of queries, each of which may read 1 MiB.
