# lost-order-hides-its-id: no command shows the id that a lost order drew

**Open.** Found at b9791818 by a model that tested the core from outside.

**How it showed.** A restore loses an order whose drawn id was mailed. The replay stops at the draw, and says to `setval` past all the lost ids. No command shows those, so the operator can only guess.

**Cause.** A lost commit's description leaves out `Payload.Hold`, which has the id. The replay treats a draw as any reversible statement.

**A fix to try.** Show the id in the lost writes. Better, have the replay pass a draw, and `setval` to at least each id that it replays.

**Test.** The slow story `slow/record/lost_order_hides_its_id.py`.
