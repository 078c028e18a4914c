# burst-fills-prepared-slots: a burst takes every prepared slot

**Fixed.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** A burst meets `max_prepared_transactions = 16`. The guide gives that for two databases, and asks more for promises. Read locks take all 16 slots, and each booked order needs another. Nothing commits again, and nothing is parked.

**Cause.** `pgdriver/promiseprepare.go` counts slots, and reserves none. Up to `concurrency` preparations pass together.

**Fix.** Rule 3 of [the rules for ending promises](../ending-promises.md). That last commit counts the slots again, and a promise that has taken a spare one is released before its call.

**Test.** `TestNoCallRestsOnASlotThatASecondPassNeeds`. The slow story `slow/bookings/burst_fills_prepared_slots.py`.

**Cost.** Near the limit, some preparations are made in vain.
