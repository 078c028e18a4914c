# purchase-waits-behind-its-own-writes: a hold expires behind its own workflow's notes

**Fixed.** Found by a model that tried to break the fixes of delivery.

There is no fault and no other workflow. An order makes eight notes on one customer, which may be refused and take 1.5 s each, and buys a seat whose hold lasts 10 s.
It commits. The notes are made, the seat goes to somebody else, and the purchase is parked. D13 says that such a commit is refused.
ae0300e5 has it too.

**Cause.** `lead` in `run/purchase.go` counts one time-out for all of a run's refusable writes, though these go one after another. So `tooManyPurchases` and `queueForPurchases` admit the seal.

**Fix.** `run/lead.go` works out a lead from the same list of writes that it marks as leading. Chained writes add up, and the others take a time-out for each round of their service's `concurrency`. Writes and purchases also count against a configured rate.
The workflow aborts with `INVALID` before any write is made.

**Test.** `TestAWorkflowWhoseOwnWritesCouldOutlastItsHoldIsRefusedBeforeItCommits`, and the script `connectors/purchase_waits_behind_its_own_writes.py`.

**Cost.** The estimate goes by time-outs, so a workflow whose writes are quick may be refused until its service's `timeout` is lowered.
With default time-outs and a hold of five minutes, 25 instant notes on one customer are refused, where 0.3.0 commits 50.
The error at first said "too many purchases" of one purchase. From level 5 it names the writes and their time-outs, as the txn script `purchases_that_cannot_fit` shows.

**The attempt to break it,** by a model that had not written it. A refusable note behind eight sure writes was refused before its commit, and a purchase passed 20 of its own writes under a rate. With default time-outs and a 5 m hold, 14 instant notes on one customer now abort, as the changelog warns, where 341ee262 commits 50.

**The refusal was then narrowed.** It kept half of the lifetime for outages, even after every write had taken its whole time-out. Now several writes may use that half too, if their true time-outs fit in six sevenths of the lifetime.
The hold then counts as old as soon as it has less than those time-outs left, and a repair makes it again. So 24 notes commit, where 13 did. `TestManyWritesBeforeAPurchaseCommitOnAHoldThatIsSureToOutlastThem` shows it.
If all of those writes are slow, less than half of the lifetime is left for an outage.

**Why 50 notes stay refused.** No note leaves before the commit, so a history in which each takes 1 ms is the same until then as one in which each takes 9 s. A rule that commits in the first commits in the second.
There the purchase either waits, and a rival takes its seat, or passes a note that may yet be refused, against I27. Earlier answers do not bound later ones. A lower `timeout` does, and the error asks for that.
