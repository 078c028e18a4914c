# new-order-fails-another-orders-mail: a new order fails another order's mail after a snapshot

**Fixed.** Found by a model that tried to break [the rule for statements without resources](../unnamed-statements.md#the-attempt-to-break-it).

**Cause.** The insert was logged as a write of all orders.

**Fix.** A seal gets no resources for an insert.

**Test.** The script `new_order_fails_another_orders_mail.py`.

**Cost.** None measured. That entry says what is left.
