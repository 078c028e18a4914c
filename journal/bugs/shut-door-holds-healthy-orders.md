# shut-door-holds-healthy-orders: a dead database stops orders that do not use it

**Open.** Found at 0693ddee by a model that tested the core at its limits.

**How it showed.** 0.4.0 passes.
The ledger is down, and 3,000 orders need it. A later order of the same name needs only the inventory. It had not started after 45 s, with every slot free. At ten starts a second it waits five minutes. Nothing is in doubt.

**Cause.** `isShut` in `internal/txn/submissions/start.go`. After 64 refusals, a name starts one workflow in 100 ms, always from the head of its line.

**A fix to try.** While nothing else wants the slots, keep moving the line into the overflow. Or also try its newest workflows.

**Test.** The slow story `slow/core/shut_door_holds_healthy_orders.py`.
