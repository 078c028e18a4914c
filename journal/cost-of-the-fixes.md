# What the fixes after 1ecd375 cost

1ecd375 and 4484fdb were run alternately, three times each, on one 32-core VM that ran nothing else. Its host had other tenants.
`tidewater.toml` ran for 50 s and `postgres.toml` for its whole 120 s, each with a fresh seed. No run had a violation. Times are in milliseconds, and CPU is for each commit.

| workload | commit | added wait, median | p99 | runtime's CPU | workers' CPU | failed |
| --- | --- | --- | --- | --- | --- | --- |
| tidewater | 1ecd375 | 15.5, 14.7, 14.2 | 30.5, 28.2, 30.7 | 2.34, 2.22, 2.18 | 1.14, 1.11, 1.08 | 0, 0, 0 |
| tidewater | 4484fdb | 24.4, 15.5, 15.4 | 59.1, 32.5, 31.9 | 2.66, 2.45, 2.44 | 2.14, 1.95, 1.93 | 0, 0, 0 |
| postgres | 1ecd375 | 31.9, 36.3, 38.1 | 3,680, 5,408, 4,081 | 2.99, 3.24, 3.27 | 1.29, 1.37, 1.39 | 0, 50, 0 |
| postgres | 4484fdb | 35.2, 33.3, 10,911 | 5,209, 3,574, over 1% failed | 3.34, 3.19, 4.40 | 2.29, 2.21, 2.12 | 42, 0, 7,983 |

By the medians, on `tidewater.toml` the runtime takes 10% more CPU, and the Go workers 76% more. The workers were not profiled. The likely cause is the
[rule for reusing a step](bugs/stale-step.md), which hashes all that a run is given and asks which goroutine calls.

The VM waited for its host's processors for 24, 42 and 57 s in the rounds of 1ecd375, and for 258, 54 and 603 s in those of 4484fdb. So the first and the last round of 4484fdb were disturbed.
In the last, PostgreSQL's backlog tipped into an overload, in which 7,930 workflows were refused and 53 lost their lease. These runs cannot say whether the fixes make that likelier.
[postgres-backlog](bugs/postgres-backlog.md) shows in all six runs, and was fixed later.

What each fix cost in availability, formats and the API is in its entry in [bugs/](bugs).

The fixes after 4484fdb have not been compared with 1ecd375 in this way. Each states its own cost in its entry, and [postgres-backlog](bugs/postgres-backlog.md#at-full-load) has the later runs on PostgreSQL.
