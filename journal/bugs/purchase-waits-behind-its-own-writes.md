# purchase-waits-behind-its-own-writes: a hold expires behind its own workflow's notes

**Open.** Found by a model that tried to break the fixes of delivery.

There is no fault and no other workflow. An order makes eight notes on one customer, which may be refused and take 1.5 s each, and buys a seat whose hold lasts 10 s.
It commits. The notes are made, the seat goes to somebody else, and the purchase is parked. D13 says that such a commit is refused.
ae0300e5 has it too.

**Cause.** `lead` in `run/purchase.go` counts one time-out for all of a run's refusable writes, though these go one after another. So `tooManyPurchases` and `queueForPurchases` admit the seal.

**Proposed rule.** Add up the time-outs of the leading writes that go in series, and count a run's own writes against their service's rate and concurrency.

**Test.** The script `connectors/purchase_waits_behind_its_own_writes.py` is expected to fail.
