# kept-read-stops-a-replay: a replay stops at a promise that had only read

**Fixed.** Found by a model that tested the core from outside, and fixed by the same model. Nobody has tried to break the fix.

**How it showed.** A failover lost both passes of a promise in a database that it had only read with SQL. After an unrelated `config apply`, `sluice replay` said that the read's tool had been "dropped or changed".

**Cause.** The fix of [any-change-stops-a-replay](any-change-stops-a-replay.md) knows a read by its recorded answer. The [`KEPT` step](promise-ignores-a-database-it-only-reads.md) of a second pass has none.

**Fix.** The replay asks nothing about the terms of such a step, which only ends the guard's entries. The lane already did the same.

**Test.** `TestAPromiseThatOnlyReadIsReplayedAfterAChangeOfTheConfiguration`, and the script of this name.

**Cost.** None.
