# old-worker-refunds-twice: an operator was told to make a refund that the stage also made

**Fixed.** A model that was asked to break [the fixes of ids and stages](../one-check-of-an-id.md) found it.

## How it showed

After `upgrade finish`, a worker of 0.3.0 ran a stage that read its refusal and refunded. It was parked as not having read. The operator refunded by hand and retried it, which refunded again.

## Cause

An SDK that could not say whether a stage had read was taken to say no.

## Fix

The SDKs now say in their heartbeats that they are written for level 5. The gateway takes an older worker's stages to have read, as 0.3.0 did.
To refuse `upgrade finish` beside such a worker was rejected, since it would stop programs that have no stages.

## Test

`TestOnlyAWorkerOfLevel4IsSpokenFor`.

## Cost

A worker of 0.3.0 does not get the new check: its stage may still commit without having read of a refusal.
