# new-order-fails-another-orders-mail: a new order fails another order's mail after a snapshot

**A refusal, by design.** Found by a model that tried to break [the rule for statements without resources](../unnamed-statements.md#the-attempt-to-break-it).

**Cause.** An insert without `resources` is logged as a write of all the orders that a reversible tool names.

**A fix that was taken back.** A seal got no resources for an insert. That [let an undo overwrite the new row](undo-overwrites-a-rivals-new-key.md).

**The safe ways.** The mail fails before any effect. Read the order outside the snapshot, as its error says, or give the insert `resources`.

**Test.** The script `new_order_fails_another_orders_mail.py` follows that advice.
