# An old gateway's digest failed a submission that had a list of unset fields

## How it showed

A gateway of 1ecd375 was paused while `sluice upgrade finish` ran. When it woke, it served for a moment before it heard of level 3 and stopped. In that moment it was given two inputs with a list of unset fields.
One had been submitted already through a new gateway, and was refused with `ID_REUSED`. The other was accepted, and then failed for good, since its worker was told `ID_REUSED` by a new gateway.

While the cluster is at level 2, no SDK sends a list. But the Python SDK would send a request again, list and all, to whichever gateway it moved to.

## Cause

A new gateway leaves the list out of the digest of a submitted input, and an old one does not.

## Fix

From level 3, a gateway marks its submissions. The orderer answers `UNAVAILABLE` to an unmarked one whose input has a member `$unset`, and so too to the submission's own attempt if its digest differs. Both are then tried again, through a gateway that is still running.

Once the Python SDK has been allowed the list, it leaves any gateway whose lease does not allow it. That also keeps the list of a call from such a gateway, and covers the `ID_REUSED` that an old gateway can take from a home without asking the orderer. No other SDK writes the list.

## Tests

`TestAnOldGatewayCannotSubmitAListOfUnsetFields`, `TestAnOldGatewaysDigestOfAListOfUnsetFieldsDoesNotFailASubmission`, and `test_a_request_does_not_move_to_a_gateway_that_is_older_than_its_cluster` in sdk/python/tests/test_stream.py.

## Cost

A submission in the log is four bytes longer. A Python worker that was left running while its cluster was restored to level 2 does not connect until it is restarted or the upgrade is finished, and logs why.

The list's shape is reserved at level 2 as well. If a caller writes it by hand and submits that through an old gateway, a new gateway cannot run the workflow: it fails at level 2, and at level 3 it is tried again until it is cancelled. That is [a known issue](own-unset-list-across-an-upgrade.md).

## Who found it

A developer confirmed it with real processes of both releases.

## The attempt to break it

A Python worker ran 1,052 parents and their children with unset fields, half with a member named $unset in a dict, while gateways and the whole cluster were killed or a gateway paused, and every result was right. No gateway of level 2 was used.
