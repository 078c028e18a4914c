# report-stalls-orders: a report over two databases holds up unrelated orders

**Open.** Found by a model that adopted Sluice as a shipper would.

**How it showed.** Orders waited 8 s, as long as another order's carrier call.

**Cause,** by reading. The snapshot's repair claims whole collections, and then waits for open promises.

**What is left to try.** No fix has been tried. It could wait for them with no claim.

**Test.** The script `shipper/report_stalls_orders.py`, which CI expects to fail.
