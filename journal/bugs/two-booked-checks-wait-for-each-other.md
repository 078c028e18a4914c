# two-booked-checks-wait-for-each-other: booked workflows wait for each other's reads

**Fixed.** Found by a model that tested the core from outside.

**How it showed.** A trigger on the stock set its product's `updated_at = now()`. Twelve workflows got the product, checked the stock and booked. Several were booked, and their orders never came.

**Cause.** First passes that share a transaction have one `now()`, and the guard lets through an update that changes nothing. So all were promised, and each second pass was refused for the others' reads.

**Fix.** While a promise is rehearsed, a trigger's update counts as a write even if it changes nothing. So the second workflow waits before its call.

**Test.** `TestWhatAPromiseHasReadIsKept`, and the script of this name.

**Cost.** Promises whose triggers update a row that they all read run one at a time, even if the update never changes it.

**The attempt to break it,** by a model that had not written it. A trigger whose idle update is skipped, by suppress_redundant_updates_trigger or by its WHERE, brought the bug back: [idle-trigger-stalls-booked-checks](idle-trigger-stalls-booked-checks.md).
