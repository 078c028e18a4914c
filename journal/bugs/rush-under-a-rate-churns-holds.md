# rush-under-a-rate-churns-holds: holds grow old in the queue of a rate

**Fixed.** Found by a model that checked the clients' record against the promises.

**How it showed.** With three holds for each order, 50 of 200 orders committed in 160 s, where the rate allowed all in 120 s.

**Cause,** by reading. An order's first hold ages while its others wait behind newer orders.

**Fix.** A workflow that has made a hold at a service takes its permits there twice as far ahead as one that has none. So new orders start only as fast as the old ones finish. It needs no order by age, and no change to the log.

**Test.** `TestAnOrdersSecondHoldPassesARushOfFirstOnesUnderARate`. In the script `stores/rush_under_a_rate_churns_holds.py`, all 200 orders committed in 121 s, with 6 holds made again.

**Cost.** In a rush, a workflow's first request waits longer.

**The attempt to break it,** by a model that had not written it. Rushes of 66 and 200 orders at one service all committed. With a first hold at another service, 124 of 200 did in 160 s: rush-ages-a-hold-at-another-service.
