# restored-promise-lists-a-key-never-sent: a restored booking is listed with a key that was never sent

**Open.** Found at 0693ddee by a model that tested the operator's tools from outside.

**How it showed.** A backup falls while a promise is being prepared. After a restore it is listed with the preparation's key. The carrier has never seen that. The operator follows the runbook, and the order is booked twice.

**Cause.** `standIn` in `txn/intents/standin.go` copies the key of any effect.

**A fix to try.** List a key only for the call. Otherwise show the call's arguments, and say that its key is unknown.

**Test.** The slow story `slow/operator/restored_promise_lists_a_key_never_sent.py`.
