# Wrong files, copied disks and lost majorities

A node names its cluster and the ids of its replicas in every greeting, and a disk remembers both. An idempotency key has a random number from the
leadership that made its effect. A blank majority waits for `sluice recover`, which is a restore from the survivor's whole log.

## The problem

An audit gave a follower a `replicas` file that listed only itself. It led, and 20 workflows committed on its one disk. The audit also ran a copy of
production's disks as staging. Keys were the cluster's name and a position, so both histories used the same keys, and the services dropped 6 or 7 of about 90 new mails as repeats.
Two blank replicas beside a lagging survivor lost 20 commits without a sign, and reused keys in the same way.

## Decisions

- **The name is the operator's, and not random.** Replicas already had a random identity, but a gateway has no disk, and took that of the first leader that it met.
- **Only ids are remembered,** so a dead replica is still replaced at a new address with no restart.
- **The number in a key is new for each term of each run of a replica.** The term alone is not enough, since two copies of a disk win the same terms.
  PostgreSQL takes no keys. Its lane remembers a random id of the last intent instead, and stops if that is not the log's.
- **It is logged only in a leader's first entry.** The first version put it in every entry. That added 10 bytes to each, which showed as changed counts in three scripts
  that fill the log to a limit in bytes.
- **A blank majority waits even if the survivor has everything.** The script `two_lost_disks` used to expect such a cluster to go on. The survivor cannot
  tell that case from `two_lost_disks_beside_a_laggard`, in which 20 of 25 commits are gone.
- **`recover` applies the entries that may never have been committed.** Dropping them could lose acknowledged commits. But the lost replicas may have replaced them and
  committed the same workflows under other keys, so whatever those entries still owe is parked. A log does not record how far it was committed, so that is all since the last checkpoint.
- **Founding is a command that acts once.** A flag stays in a service's unit file, and founds a second cluster on the day that all disks are lost.
- **A disk counts as blank until it has caught up,** across restarts. The first version forgot that at a restart, so a half-copied disk could be trusted.
