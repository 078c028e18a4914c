# report-stalls-orders: a report over two databases holds up unrelated orders

**Fixed,** from level 5. Found by a model that adopted Sluice as a shipper would.

**How it showed.** Orders waited 8 s, as long as another order's carrier call.

**Cause.** A snapshot of two databases is validated. Its reads and its seal each waited for every open promise on their tables, and kept new ones off meanwhile.

**Fix.** A snapshot has no effect, so it may come before any open promise, as a snapshot of one database always has. If only lanes change what it reads, they alone validate it, and it waits for no intent (P31). The script's orders now take at most 0.11 s.

To wait for the promises with no claim, as first proposed, would starve the report on a table that is always promised. To pass them and do nothing else would use up its sixteen stale verdicts while they end.
So a stale one pauses under its claims, for a time that doubles. That outwaits the common calls, and not the rare slow one.

**Tests.** `snapshot_passes_a_promise`, and the script `shipper/report_stalls_orders.py`.

**Cost.** Such a snapshot may be run up to twelve times more. Under heavy traffic, orders still wait for about as long as most calls take. If promises keep ending for over 4 s, the report waits for all of them, as before.

**The attempt to break it,** by a model that had not written it. 644 two-database snapshots ran beside 273 three-database orders, about half with deciding calls, and six gateway kills or pauses. None was inconsistent or stale.
