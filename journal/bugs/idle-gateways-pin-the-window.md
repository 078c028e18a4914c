# idle-gateways-pin-the-window: idle gateways hold a distant cluster to 64 workflows

**Open.** Found at 0693ddee by a model that tested the core at its limits.

**How it showed.** The round trip between replicas becomes 200 ms, and two of three gateways have no workers. Commits fall from 40 to 10 a second, and stay there. 0.4.0 passes.

**Cause.** The window takes the gateways' median wait (`judgeGateways` in `internal/txn/submissions/start.go`). A gateway learns that a delay is no queue only while its own work shrinks (`internal/gateway/admission/limit.go`). An idle one never does, and none learns more than `maxBase`, 250 ms.

**A fix to try.** Learn the base in the window itself, with no cap.

**Test.** The slow story `slow/core/idle_gateways_pin_the_window.py`.
