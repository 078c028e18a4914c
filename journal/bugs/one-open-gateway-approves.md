# one-open-gateway-approves: a gateway without tokens lets anybody approve

**Fixed,** at level 5.

## Who found it, and how it showed

A model that read the documents, and another that reproduced it. One gateway had tokens. A second was started with `--tokens` forgotten, and `sluice approve` with no token committed a payment through it.

## Cause

Each gateway judged callers by its own file, and nothing in the cluster knew that any had one.

## Fix

Each gateway tells the log whom it is about to serve: see [callers](../callers.md). Once one has tokens, a gateway without them is refused at its start.
One that is running hears of it with its next heartbeat. It then answers `UNAVAILABLE`, fails `/ready` and hangs up its streams.

My first plan was to have that one exit. A process that is both a replica and a gateway would then take its replica down, so turning tokens on at one of three such nodes would have ended the majority.

## Test

`TestAClusterWithTokensAdmitsNoGatewayWithout`.

## What it cost

One command at each gateway's start. Tokens cannot be turned off again. While tokens are turned on, the other gateways serve nobody until they are restarted.

**The attempt to break it,** by a model that had not written it. Turned tokens on at one of three gateways, and started one without tokens after an upgrade. A running one answered UNAVAILABLE at once, and the new one did not start.
