# old-relay-after-restore: a gateway of the abandoned history could still commit to PostgreSQL

## How it showed

It was read in [old-relay-after-resolve](old-relay-after-resolve.md), and then run against the driver. A gateway is paused with an intent, and the cluster is restored without it.
The workflow's id is run again and commits. The gateway wakes, and its intent is applied too.

## Cause

A restore starts a lane with a new name, and nothing closed the old lane's row.

## Fix

Before a lane's first intent, the driver closes every lane of that cluster and service with a lower incarnation, and ends its sessions. So nothing of the old lane is applied after anything of the new one.

A restore still begins by stopping every gateway. Until the new lane's first commit an old gateway can finish what it had in hand, as it can with a mail or an HTTP call at any time. So can one whose lane has never committed, and so has no row to close.
Closing the lane at the restore itself would not do: a cluster that replaces another and a copy of it for staging start from the same bytes, and a copy that only starts must not stop the original.

## Tests

`TestANewLaneClosesThoseThatItFollows` in `internal/gateway/driver/pgdriver`, with an idle and a frozen relay. Lanes of other clusters and services go on.

## Cost

A restored copy that commits to the original's database stops the original's lane, whose pending workflows are parked with that reason. A new lane makes one more query.

## The attempt to break it

A tester made four restores with a frozen relay, from early and late backups, and all held.

## Who found it

A developer found it, while fixing or attacking related code.
