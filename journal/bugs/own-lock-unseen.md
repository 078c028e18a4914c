# own-lock-unseen: a wait for the workflow's own lock was still taken for another program's

## How it showed

A run of CI on a crowded machine found it. A workflow that truncated a table and deleted an absent row was `BUSY`, "cancelled while it waited for another program's lock", though there was no other program.
If the second session ran a function that catches `query_canceled`, the same happened at every try, even on an idle machine.

## Cause

The driver trusts nothing of a request whose cancellation was answered late, or twice, or not at all. With the request's result it also dropped what the canceller had seen: [whose lock it was](waits-for-own-lock.md).

## Fix

The error keeps the sessions that were in the way, and the lane's own among them decides the matter, however the request ended. Those of the look before the cancellation count too, since the wait may end by itself during the last one.
Only the driver changes, so the fix applies at every level.

## Tests

`TestEdgesOfTheLane/even_if_its_cancellation_goes_unseen`, in `internal/gateway/driver/pgdriver`. `absentUnderOwnLock` and `readUnderOwnLock` again accept no such `BUSY`.

## Cost

None.

## Who found it

A developer found it, while fixing or attacking related code.
