# parked-effect-blocks-its-prefix: one parked effect held up the readers of every other ticket

## How it showed

A tester of the core found it. A note on `ticket/1`, of a tool with `commutes_with`, was parked before anybody had read under `ticket`. Every read of another ticket then waited until its deadline.

## Cause

Under a first segment where nothing has been read, effects are counted on one row, so that a backlog takes no memory. The first reader waits for that row to drain, and a parked effect never does.

## Fix

From protocol level 3 such an effect carries its own resources too. Once it is parked and its first segment is watched, in either order, the orderer counts it on those instead.

## What is still open

An effect that only waits behind a parked one is still counted on its first segment, so all readers there wait until the parked one is resolved. `sluice why` names that.
The orderer could follow the links in its built-in home, but another home tells it only of the effects that are parked. That takes a new item in the feeds, which we have not built.
It can only happen to effects that committed before the first read under their first segment.

## Tests

`TestAParkedEffectHoldsUpOnlyTheReadersOfItsOwnResources`, in `internal/txn`. `TestAnEffectBehindAParkedOneHoldsUpOnlyTheReadersOfItsOwnResources` is expected to fail.

## Cost

A new table and two new fields, behind level 3. Each such effect stores the names of its resources, and one that has been moved has rows in memory.

## The attempt to break it

With two homes, six effects with three resources each, under two first segments, were parked before anything had been read there. Readers of other tickets and users were answered, while readers of the effects' own resources and of the whole segment waited. That held after a retry that parked again, a restore, and a restart of every process, and all readers were answered once the effects had been retried, given up or declared done.
