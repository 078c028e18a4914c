# purchase-waits-behind-anothers-mail: a hold expires in an outage of a service that its workflow does not use

**Fixed,** at level 5.

## Who found it, and how it showed

A model that checked the clients' record against the promises. An order's note on Ann waited for another workflow's mail to her, and its purchase for the note.

## Cause

The seal waited for what the purchase would follow, but not for what its writes would.

## Fix

`Held.GoesFirst` covers both, for resources, ordering keys and an intent's locks.

## Tests

`write_that_a_purchase_follows_follows_no_other_run`.

## What it cost

The order waits before its commit, for 15 s in the script.

**The attempt to break it,** by a model that had not written it. 100 workflows made notes on three customers under one ordering key, and half of them bought a seat. All was delivered as fast as before, and nothing was parked.
