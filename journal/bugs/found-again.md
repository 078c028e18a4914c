# Replicas that kept `serve --found` founded a second cluster

## How it showed

Three replicas kept `--found` in their unit files and lost all their disks. They founded a new cluster, in which an old workflow id repeated its effects.

## Cause

Empty disks of a new cluster and empty disks of a lost one look the same, so no runtime can tell them apart. The flag gives the same answer to both, at every start.

## Fix

`serve --found` is refused with `--certs`, and if the replica listens beyond loopback. The error names `sluice found`, which acts once, and which the Compose file and the chart already use.
On loopback without certificates the flag stays, for throwaway clusters. An operator who runs `sluice found` again still founds a new cluster, and is told so.

## Tests

`TestServeFoundIsOnlyForThrowawayClusters` in `cmd/sluice`. The lab and the audit now found their clusters with `sluice found` when they use certificates.

## Cost

A deployment that has the flag must drop it.

## Who found it

A developer found it, while fixing or attacking related code.
