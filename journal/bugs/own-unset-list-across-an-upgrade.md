# An input in the shape of the list of unset fields cannot run after an upgrade

**Closed by rule F7:** the list is a field of its own, and a stored input's digest shows whose member it has. See [the list of unset fields](../unset-and-old-workers.md). The rest is as it stood at level 3.

## How it showed

A developer saw it while fixing [old-gateway-counts-the-unset-list](old-gateway-counts-the-unset-list.md), and confirmed it with a test. A caller writes a top-level member such as `"$unset": [[["patch"], ["active"]]]` by hand,
and submits that input through a gateway of 1ecd375. A new gateway cannot run the workflow. At level 2 it fails with `ID_REUSED`, and at level 3 it is tried again until it is cancelled. None of it takes effect.

No SDK writes such a member at level 2, and a `$unset` of any other shape is not affected.

## Cause

The old gateway counts the member in the input's digest. A new one takes it for the Python SDK's list, and leaves it out.

## What was tried

No fix was written, because the two that were considered are worse than the bug. If the orderer accepted the digest of whoever holds the grant, the workflow would run, but a new gateway would take the caller's member out of its input,
and it could commit on less than it was given. If new gateways counted the member at level 2, the same submission would still stop at the switch to level 3.
A full fix must keep, with each submission, whether the member is the caller's own, and tell that to the gateways and the SDKs.

Until then, let such workflows end before the upgrade. Otherwise cancel each, and submit it under a new id with the member renamed.

## Test

`TestAnInputInTheShapeOfTheUnsetListOutlivesAnUpgrade`, which is expected to fail.
