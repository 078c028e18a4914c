# overfull-database-collapses: past a lane's capacity, waits grow and workflows fail

**Fixed** as far as the lane goes, by [the earlier rules](../overfull-lanes.md): only its capacity is left. No code changed for this entry. Found by a model that read the documents.

**How it showed.** `real-day.toml --scale 1.5` had a median wait of 39 s. Earlier runs at 6,000 a second, and on a crowded host, had workflows that failed with `CODE_UNSPECIFIED`.

## What is done again

A temporary build printed every batch, and slept 4 ms for each intent, which limits the lane to under 250 a second. The load was `real-day.toml --scale 0.135 --for 60s --seed 72`, or 405 a second.
It had five manifests and five times the recounts, so that its popular rows kept about their full rates. One run, on five cores:

| | |
| --- | --- |
| commits a second, in each 5 s from the 5th to the 115th | 186 to 210 |
| intents that were stale, or busy | under 1%, and none |
| repairs of each overwrite | 1.01 to 1.02 |
| aborts | 0.94 for each arrival: a closed lane ends a submitted workflow's attempt at its first call |
| log commands for each commit, with those of the workflows that wait | 21 |
| failed, of 24,329 | 0 |
| p99 of the wait, for orders and for overwrites of popular rows | 51 s, and 102 to 106 s |

So nothing is done more than twice, and the lane keeps its rate. A popular row gets one turn in each batch, or about five a second, so its backlog ended 10 s after the lane's. [The sizing guide](../../docs/performance.md#sizing) says so.

A first run of the same load fell to 114 commits a second for a while. That looked like the collapse, but a compiler had just then taken its cores.

The lab prints `CODE_UNSPECIFIED` if it has stopped waiting for a submitted workflow, after two to three minutes. So those failures were probably waits.

## What is not shown

- **A host that is short of CPU does commit less when it is offered more.** With all processes on two cores and no sleep, 360 a second were carried, with up to 410 in 5 s. Offered 900 a second for 30 s, it committed 175 to 360, and 260 on average. None failed, and the backlog drained.
  The lane was idle for up to half of the time, and under 1% of its intents were stale, so the waste is elsewhere. It was not traced. That is what is left of real-day-collapses.
- The peak day needs 17 machines, and was not run again.

**Tests.** Those of `internal/txn/overfull_test.go`.
