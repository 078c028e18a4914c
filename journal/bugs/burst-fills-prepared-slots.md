# burst-fills-prepared-slots: a burst takes every prepared slot

**Open.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** A burst meets `max_prepared_transactions = 16`. The guide gives that for two databases, and asks more for promises. Read locks take all 16 slots, and each booked order needs another. Nothing commits again, and nothing is parked.

**Cause.** `pgdriver/promiseprepare.go` counts slots, and reserves none. Up to `concurrency` preparations pass together.

**A fix to try.** Count again after preparing, and give way before the call.

**Test.** The slow story `slow/bookings/burst_fills_prepared_slots.py`.
