# done-rolls-back-early-writes: `done` rolls back a booked order's prepared writes

**Fixed.** Found at 0693ddee by a model that tested the operator's tools from outside.

**How it showed.** `config apply` renames a SQL read while a booking is with its carrier. It needs no force. The order is parked, with "only its late writes may be missing". The operator makes those and says `done`. Sluice rolls back the prepared charge and order, and reports COMMITTED. A forced change of a collection does the same (`--force`).

**Cause.** Reads have no route (`catalog/terms.go`), so the apply cannot be bound and is revoked. `gateway/driver/pgdriver/promiseapply.go` then skips the commit, though `whyBroken` in `txn/intents/promise.go` says otherwise.

**Fix.** That of [release-meets-an-apply](release-meets-an-apply.md): after `done` the workflow is parked again while writes are prepared, and the reason names the transaction to commit. The script now follows that advice. That the order is parked at all is [renamed-read-loses-an-order](renamed-read-loses-an-order.md).

**Test.** The slow story `slow/operator/done_rolls_back_early_writes.py`.
