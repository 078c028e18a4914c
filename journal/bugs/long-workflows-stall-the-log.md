# long-workflows-stall-the-log: handing on long workflows costs every worker its lease

**Open.** Found at 0693ddee by a model that tested the core at its limits.

**How it showed.** 100 workers die with 3,000 workflows of 1,000 steps. Nothing commits for about 10 s. All 100 live workers lose their leases, and a bystander's workflow aborts. 20,000 workflows of 100 steps stopped the log for 2.8 s.

**Cause.** `fillAssignment` in `internal/txn/submissions/steps.go` reads each step from the store, on the applying thread. One entry may make 1,024 grants for each name. Meanwhile the log's clock runs, and heartbeats get no answer.

**A fix to try.** Give each entry one budget of store reads. Do not age leases by the time for which the machine lags.

**Test.** The slow story `slow/core/long_workflows_stall_the_log.py`.
