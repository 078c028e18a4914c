# What level 7's fixes cost

We timed 0.5.0 (0693ddee) in turn with the fixed code, three times each and with no warm-up run. No run was left out or repeated.
**The fixed code also has b9791818's speed work, so the difference is not the fixes' alone.** That commit was not timed by itself, and its gains may hide a cost.

No run had a violation, an effect in doubt, or a failed or lost workflow.

## Method

Each of the two series had a fresh 32-core AMD EPYC VM that ran nothing else, with PostgreSQL 15. Every run is `sluice bench` at its file's full rate, with a fresh seed. The first 20 s of a load do not count towards the waits.

| series | fixed code | each turn ran | how it differs from the file |
| --- | --- | --- | --- |
| 1 | 91616273 | `real-faults.toml` | 72 s for 150. All five faults keep their lengths, and come at 21, 36, 44, 52 and 63 s |
| | | `refusing-carrier.toml --for 38s` | 38 s for 120 |
| 2 | 0d2acfa4 | `real-day.toml --for 60s` | 60 s for 120 |
| | | the same with standbys | `standbys = true` is added |
| | | `refusing-carrier.toml --for 38s` | only on the fixed code, since 3b49a3f9 had changed promises after series 1 |

Loads this short cannot show a slow decline. Later commits were not timed.

Waits are the added wait's median, p99, p99.9 and longest, in ms. CPU is in ms a commit, for gateways and replicas + workers.
*Withheld* is the core-seconds that the host kept from the VM (steal in `/proc/stat`) during a run and its check, which took 71 to 131 s.

## The main job

| standbys | version | seed | withheld | waits | median of `calls` | of `commit` | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no | 0.5.0 | 1908851065 | 34 | 62.8; 184; 1,082; 2,478 | 17.0 | 36.0 | 3.03 + 1.26 |
| | 0d2acfa4 | 3267079967 | 158 | 63.6; 167; 752; 2,318 | 19.9 | 33.3 | 2.88 + 1.30 |
| | 0.5.0 | 648514665 | 6 | 60.1; 187; 1,313; 3,546 | 17.0 | 34.3 | 2.87 + 1.20 |
| | 0d2acfa4 | 3136918286 | 8 | 57.5; **224**; 1,382; 2,764 | 18.4 | 30.8 | 2.84 + 1.25 |
| | 0.5.0 | 2026518310 | 3 | 59.2; 135; 997; 2,614 | 16.8 | 33.8 | 2.84 + 1.19 |
| | 0d2acfa4 | 3619640448 | 6 | 57.6; 134; 1,201; 2,580 | 18.5 | 30.9 | 2.79 + 1.25 |
| yes | 0.5.0 | 2386129770 | 11 | 88.1; 3,432; 17,944; 20,138 | 17.3 | 60.0 | 3.07 + 1.23 |
| | 0d2acfa4 | 1797186199 | 13 | 75.5; 313; 1,056; 1,597 | 18.9 | 47.0 | 2.91 + 1.25 |
| | 0.5.0 | 1610890841 | 7 | 86.0; 3,705; 12,774; 16,752 | 17.2 | 58.3 | 2.95 + 1.20 |
| | 0d2acfa4 | 3860468968 | 30 | 79.9; **406**; 1,474; 1,703 | 19.5 | 50.7 | 2.97 + 1.28 |
| | 0.5.0 | 974905222 | 4 | 87.9; 3,725; 12,395; 15,044 | 17.3 | 60.4 | 2.97 + 1.21 |
| | 0d2acfa4 | 706395384 | 1 | 74.7; 165; 427; 1,507 | 19.1 | 46.1 | 2.80 + 1.21 |

Without standbys the two versions' ranges overlap. With them, the median is about 12 ms lower and the p99 a tenth. The aim of a p99 of 200 was missed in one run without standbys, and in two with them.
**The first run's calls take 1.4 to 2.9 ms longer in every pair,** and the workers use up to 7% more CPU. We did not trace either. The faster commit makes up for the calls.

## A carrier that refuses

The median may grow by a tenth at most.

| version | seed | withheld | waits | CPU |
| --- | --- | --- | --- | --- |
| 0.5.0 | 3699638270 | 7 | 1,326; 1,477; 2,822; 9,976 | 3.22 + 1.17 |
| 91616273 | 1550336910 | 42 | 187; 288; 1,107; 6,956 | 3.09 + 1.25 |
| 0.5.0 | 2204527169 | 10 | 1,755; 2,397; 3,334; 16,410 | 3.33 + 1.18 |
| 91616273 | 2044056691 | 2 | 167; 270; 1,054; 6,422 | 2.98 + 1.21 |
| 0.5.0 | 2480004993 | 631 | 26,311; 27,739; 28,160; 33,333 | 4.02 + 1.32 |
| 91616273 | 1211878249 | 36 | 185; 269; 1,119; 4,093 | 3.15 + 1.29 |
| 0d2acfa4 | 3987557246 | 7 | 162; 206; 1,202; 5,143 | 3.03 + 1.21 |
| 0d2acfa4 | 139723833 | 2 | 166; 218; 1,091; 2,890 | 3.10 + 1.24 |
| 0d2acfa4 | 2573413041 | 6 | 173; 261; 1,209; 4,258 | 3.12 + 1.25 |

0.5.0 was far slower here than [the 168 and 162 of 8a7891cf](level-6-figures.md#the-final-code-alone), even on a quiet host. Its time went in the commit, and we did not find out why. Its third run was starved, and says little.
Beside those earlier figures, from another VM, the four quiet runs of the fixed code are within a tenth. The two from which the host withheld about half a core are 12 and 13% over.

## Faults

Recoveries are in seconds, after the zone, the ledger's failover, the inventory's kill, the gateway's pause and the leader's kill. The faults are so close that hardly any workflow avoided them, so these medians cannot be set beside those of the whole file.

| version | seed | withheld | waits | recoveries | CPU |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 3041863543 | 88 | 111; 6,419; 7,976; 10,596 | 3.5, 0.7, 5.2, 0.9, 0.4 | 3.98 + 3.71 |
| 91616273 | 563283382 | 6 | 89; 6,963; 8,091; 9,991 | 3.3, 0.4, 6.5, 2.7, 0.4 | 3.74 + 3.42 |
| 0.5.0 | 3705174543 | 11 | 83; 7,374; 8,700; 11,122 | 4.0, 0.4, 6.2, 2.6, 0.4 | 3.81 + 3.43 |
| 91616273 | 3786508733 | 5 | 128; 6,901; 8,049; 11,575 | 2.8, 0.5, 6.3, 2.7, **∞** | 3.68 + 3.31 |
| 0.5.0 | 2963840520 | 863 | 9,109; 33,619; 44,877; 51,479 | 2.9, 0.5, 33.0, 11.7, 0.6 | 4.22 + 5.03 |
| 91616273 | 3642205320 | 75 | 120; 6,918; 8,269; 14,085 | 3.7, 0.4, 6.3, 2.6, 0.4 | 3.79 + 3.53 |

Two of the fixed code's medians are above both of 0.5.0's sound ones. Three runs that vary so much neither show a cost nor rule one out.

**One recovery was never counted.** It needs 90% of the rate of the 5 s before the fault. With the faults so close, those seconds probably held an earlier fault's backlog, and so a rate above the load's. We did not keep the history to confirm that.
In that run every workflow ended, and the bench's p99 for arrivals once the kill had settled was 454 ms, against 82 and 96 in the other two.
