# long-delay-pins-the-window: a long delay holds an idle cluster to 64 workflows

**Open.** Found at 0693ddee by a model that tested the core at its limits.

**How it showed.** At a round trip of 360 or 450 ms between replicas, the window shrinks to 64 workflows and stays there, with no idle majority of gateways. 0.4.0 passes.

**Cause.** The window takes the gateways' median wait (`judgeGateways` in `internal/txn/submissions/start.go`). A gateway learns that a delay is no queue only while its own work shrinks (`internal/gateway/admission/limit.go`). An idle one never does, and none learns more than `maxBase`, 250 ms.

**A fix to try.** Learn the base in the window itself, with no cap.

**Test.** The slow story `slow/core/long_delay_pins_the_window.py`.
