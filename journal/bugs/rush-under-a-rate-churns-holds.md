# rush-under-a-rate-churns-holds: holds grow old in the queue of a rate

**Open.** Found by a model that checked the clients' record against the promises.

**How it showed.** With three holds for each order, 50 of 200 orders committed in 160 s, where the rate allowed all in 120 s.

**Cause,** by reading. An order's first hold ages while its others wait behind newer orders.

**What is left to try.** No fix has been tried. Older attempts' calls could go first.

**Test.** The script `stores/rush_under_a_rate_churns_holds.py`, which CI expects to fail.
