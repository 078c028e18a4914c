# giving-way-cancels-an-order: giving up slots cancels orders at a healthy service

**Open.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A price service is silent for 6 s. About twenty of thirty submitted workflows give up their slots, which cancels their orders at a healthy service. They are parked, and told to use another id. Six workflows in the same outage all commit.

**Cause.** `internal/txn/giveway.go` ignores `undo_leaves_trace`.

**A fix to try.** Never abort by choice while such a call stands.

**Test.** The slow story `slow/clients/giving_way_cancels_an_order.py`.
