# restored-promise-lists-a-key-never-sent: a restored booking is listed with a key that was never sent

**Fixed.** Found at 0693ddee by a model that tested the operator's tools from outside.

**How it showed.** A backup falls while a promise is being prepared. After a restore it is listed with the preparation's key. The carrier has never seen that. The operator follows the runbook, and the order is booked twice.

**Cause.** `standIn` in `txn/intents/standin.go` copies the key of any effect.

**Fix.** What stands for a database's work is never listed with a key. From level 7 it shows the call's arguments, and says that its key is not known.

**Test.** `TestARestoredPreparationShowsNoKey`, `TestARestoredPromiseShowsItsCallWithoutAKey`. The slow story `slow/operator/restored_promise_lists_a_key_never_sent.py`.

**Cost.** None.
