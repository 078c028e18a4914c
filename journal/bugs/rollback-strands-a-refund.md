# rollback-strands-a-refund: after a rollback, refunds wait for the withdrawn release

**Open.** Found at b9791818 by a model that tested the clients and connectors from outside.

**How it showed.** A release with one more optional argument is rolled back. Twenty charges that never gave that argument are aborted, and none is refunded. Nothing is parked, and `sluice status` says why.

**Cause.** The new worker writes its defaults into the call, and `AddedIn` in `catalog/added.go` then takes the call to give the argument.

**A fix to try.** Do not route by an added argument that the caller left out.

**Test.** The slow story `slow/clients/rollback_strands_a_refund.py`.
