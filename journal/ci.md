# A CI of twelve minutes

CI took 26 minutes on 32 cores, and refused two of five submissions for tests that fail now and then. Its stages ran one after another.
One run on 16 cores took 12 minutes for the race suite, about 3 each for lint and installs, the reproductions, the stall tests, Python and the fuzz targets, and 2 for the rest.
Within the race suite every package ran at once, so tests with real clocks starved each other: see [flaky-tests](flaky-tests.md).

## The runner

| option | why, or why not |
| --- | --- |
| `make -j` | it cannot keep stages apart, and sharing cores is what made tests flake |
| four fixed lanes of 6, 10, 8 and 8 cores, with budgets of 2 minutes to build and 7 to test | this was the plan. It fits one machine, and each new package needs a lane |
| **a pool of cores** | a job names how many cores it wants and what it follows, and gets them through `taskset`. With two cores the same jobs run one after another |

The runner is `internal/lab/ci`. A package belongs to the first stage whose pattern matches, and the last pattern matches all. A stage's first shard
skips what the others run, so a test that the runner does not see still runs. A stall test is one whose file is built only without `-race`.

## What it takes

These times are from one run in a fresh clone on six cores, with cold caches, which took 44 minutes and 8,000 s of CPU. Other work shared those cores during
the first five rows, so their times are too long.

On 32 cores, `.ci/run` passed in 10 minutes 26 s at 249806bb, from a fresh clone and with an empty Go build cache. It used 9,600 s of CPU. The estimate had been 9 to 10 minutes.
The last stage before the stall tests, `repro-2`, ran alone for 90 s. On 19 cores of a shared machine, 2a2751b3 passed in 14 minutes 24 s.

| stage | before | cores | wall, s | CPU, s | jobs on 32 cores |
| --- | --- | --- | --- | --- | --- |
| installs and builds | about 180 s, with lint | 1 to 6 | 82 at most | | 5 |
| `node` | 366 s | 2 × 3 | 310, 270 | 926 | 4 |
| the SDKs | about 180 s for Python | 2 × 3 | 468, 218 | 1,461 | 6, of which one is for `TestPythonSuite`: it took 281 s, and later 343 |
| `cmd/sluice` | 602 s | 2 × 3 | 255, 169 | 478 | 3 |
| reproductions | about 180 s | 2 × 3 | 308, 141 | 833 | 2 |
| drivers | | 3 | 247 | 159 | 2 |
| `faulttest` | | 3 | 331 | 548 | 1 |
| `sim` and `txn`, with their compilation | 656 s and 375 s | 3 | 246 | 482 | 1 |
| the rest of the lab; guides and models | | 3 | 140; 149 | 399 | 2 |
| all other packages | | 3 | 506 | 616 | 3 |
| fuzz targets | about 180 s | 3 | 435 | 689 | 1 |
| lint, deployment, peers, the site | | 1 to 3 | 215 at most | 1,027 | 6 |
| stall tests | about 180 s | 6 | 148 | 143 | 4, of 8 cores each |

The column *before* is from the run on 16 cores, so compare it only roughly.

| change | its own gain |
| --- | --- |
| `sim` and `txn` run with `checkptr` in place of `-race`, and on all their cores | 656 s to 52 s, and 375 s to 57 s, on three cores. Earlier samples put the race detector's part at 6.3 and 5.8 times. Forty seeds still run under it, in 11 s |
| a reproduction's commands run side by side | the longer shard went from 308 s to 184 s. `TestClockStep` had taken 285 s. Most of the SDKs' cases were deleted between the two runs |
| the small packages are three stages, with two packages at a time | 506 s to 127, 124 and 94 s |
| three fuzz targets run at once | not measured. `FuzzCommands` alone takes 177 s |
| the stall tests are in four jobs, with nothing else running | not measured. They take 141 s in all, mostly waiting, and the longest takes 30 s |
| one build of `sluice` for all tests, and none of the TypeScript SDK in a reproduction | not measured by itself |

`make quick` took 28 s on six cores with warm caches. Later, each as one job on three cores, the rewritten SDKs took 656 s and 1,586 s of CPU, and `node` with the fake clock 621 s and 1,039 s.
The stall tests pass on two cores, in 152 s. The other stages were not run on two.

## Seeds

Fresh seeds gated merges in `sim`, `faulttest` and `retail`, and also in the property tests and the 300 inputs of each fuzz target, which the plan had missed.
All are now fixed, and `make soak` draws fresh ones. The simulator's fresh sweeps were bounded by 14 s and not by a count. Their 220 fixed seeds are more than that allowed under the race detector.
The first seeds were chosen before any was played. `TestSubmittedWorkflowsThatWaitForPeopleSurviveAStorm` still draws its pauses freshly, and the upgrade's test its workload. Both run on real time, where a seed repeats little.

## The fake clock

`faulttest.OnFakeClock` runs a test's body in a `synctest` bubble, on `faulttest`'s network with no faults. It uses a child process, since the servers' dialer is a global variable.
A packet takes up to a millisecond, or workers in a closed loop would never let the clock advance.

It saves no time. These tests are bound by the heartbeats of up to twelve replicas, which cost the same for each simulated second. Several took twice as long as before under the race detector,
on shared cores. The gain is that a slow machine cannot change their outcome. The bound of four tests of homes at once is gone.

## The mutants

The whole quick run was not repeated. Of the 274 breaks, 28 were tried: nearly all of those in the router, the API server, the homes and the leases, which the tests on the fake clock bear on.
All were caught, three of them by such a test. The control did not get as far as the end of the nodes' suite.

## Wrong guesses

- `checkptr` for this module alone, to spare a third compilation of Pebble, fails inside a generic map of Pebble's. It is on for all packages.
- An earlier patch mended `SteadyState` by giving each account its own balance and version. That changed nothing: 40 s of `tidewater` had 0.36 repairs for each workflow, with it and without.
  The patch had seemed to work because it also abandoned a workflow after 20 repairs. An undo was answered with no balance at all, so the orderer asked the account's other users to load it, which the fake gateways never do.
  With undos in the ledger too, the figure is 0.09, and `TestAStreamsWorkflowsAreSeldomRepaired` keeps it low.
- Linting for macOS was expected to find nothing. It found that the tests of `txn` did not compile there.

## The fault tests that changed

No assertion, limit or workload was meant to change. Somebody else must check these.

| tests | change |
| --- | --- |
| in `internal/node`: all of `homes_test.go`, `homebackup_test.go`, `child_id_test.go`, `hosted_silence_test.go` and `restoredwaits_test.go`; three of `liveness_test.go`; eight of `finished_test.go`; two of `stranded_submission_test.go`; `TestALaterRivalDoesNotOvertakeTheEffectOfADroppedTool`, `TestTheMetricsCountWhatHappenedAndHaveAllThatTheAlertsUse` and `TestDeclaredFunctionsAreBoundedAndCanBeForgottenTogether` | the body is wrapped in `onFakeClock`, as `git log -p -w` shows. Homes still meet real sockets in `TestWildWorkers`, `TestOddRequests`, the console's tests and `cmd/sluice` |
| `cable` in `internal/node/groups_test.go` | it dials without its mutex, and drops the connection if its member lost power meanwhile |
| the simulator's tests | the same seeds and paths, through `play`. `TestAnySeeds` replaces the two fresh sweeps, and `TestASeedReplaysExactly` has seven fixed seeds for six fresh ones |
| `faulttest` and `retail` | four and two fixed seeds, for as many fresh ones |
| the reproductions | all start their nodes through `rig.py`, which founds a cluster with `sluice found`. The two of large verdicts fail at the first crash, where they counted crashes. `upgrade.py` lost its case `digest`, and `documented_slips.py` is gone: no test played either |
| the first audit's probes | see [one-outside-checker](one-outside-checker.md) |

A later part of the quick run tried 80 of 277, and its control passed every suite. 72 were caught. Seven had no verdict when they were stopped after 100 s: `held-call-overtakes-a-renewal`, `jobs-in-the-order-of-an-index`,
`long-backlog-hides-a-moved-tool`, `no-fencing-of-relays`, `raised-lifetime-revives-a-key`, `rescue-beside-a-lost-historys-hold` and `rewound-log-is-known-by-position-alone`.
One did not compile, and is caught now that it does. The list's test had only parsed each break, and now checks its types.

## Whole runs since 0693ddee

| commit | beside it | result | causes |
| --- | --- | --- | --- |
| 0693ddee, from a fresh clone | nothing | 4 of 45 stages failed | Three causes, all in [flaky-tests](flaky-tests.md) |
| the work that b9791818 brought back | nothing | 1 of 46 failed | `TestALine` [demanded that a follower commits](flaky-tests.md#tests-that-demanded-a-fold) |
| 96dc02ca | other work, at a load of 60 to 110 | 2 of 49 failed, in 19 minutes | Both failed every time. The packages' version was still 0.4.0, and a change had [made an integer of the float 1e16](bugs/tiny-decimals-and-thresholds.md) |
| 07c92eed, from a fresh clone | the slow stories | 1 of 49 failed, in 15 minutes | `TestOldRelayAfterResolve` failed in both its cases. A stale copy with no index was [taken to await a dump](bugs/order-breaks-a-restore.md) |
| 285278d3, from a fresh clone | nothing | all 49 passed, in 13 minutes | |

The slow stories ran whole at 79302e1d, four at a time on eight shared cores. Two that bound a real wait failed: `refused-searches-stall-the-leader` with 1.68 s against 1.5, and `reports-stall-the-whole-cluster` with 5.47 s against 5.
Each passed alone on an idle machine at 285278d3. The load is the likely cause, and neither was run on 0693ddee under that load.

Each job of tests now has a session of its own. Linux's autogroups had given the whole run one share of the CPU, and each of PostgreSQL's processes another.
Beside one such rival a busy process got 12% of its core, and waited up to 148 ms. In its own session it got 48%, and waited 10 ms. Beside real tests the longest wait fell only from 37 ms to 23.
The driver's tests have three shards, since they had run alone for the last four minutes.
