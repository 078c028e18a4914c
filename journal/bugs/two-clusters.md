# A caller with the gateways of two clusters committed an id in both

## How it showed

It was read, and not run: a new client takes the first gateway that answers, and a plain HTTP caller any. With a gateway of staging in production's list, a retried id commits in both.

## Cause

A caller had no way to say which cluster it meant. An SDK only stayed with the first that it met.

## Fix

All three SDKs take the cluster's name from `SLUICE_CLUSTER`, and other callers send it in the header `Sluice-Cluster`. Another cluster's gateway refuses them before it does anything.

A caller that names no cluster is served as before. Comparing all of its gateways would not close that: with one of them down, a list of one cluster's gateways and a list of two clusters' look the same, and a client must be able to start then.

## Tests

`TestANewCallerThatNamesItsClusterIsServedByNoOther` in `internal/node`, for the Go SDK and HTTP.

## Cost

None.

## The attempt to break it

The Python and TypeScript SDKs now have tests too: each is served under its cluster's name, and not under another. A caller that names no cluster cannot be protected. Its first process commits an id through one gateway while the other is down, and a new process retries through the other while the first is down. Each sees just what it would with two gateways of one cluster, and has to go on.

## Who found it

A developer found it, while fixing or attacking related code.
