# parked-effect-blocks-its-prefix: one parked effect held up the readers of every other ticket

## How it showed

A tester of the core found it. A note on `ticket/1`, of a tool with `commutes_with`, was parked before anybody had read under `ticket`. Every read of another ticket then waited until its deadline.

## Cause

Under a first segment where nothing has been read, effects are counted on one row, so that a backlog takes no memory. The first reader waits for that row to drain, and a parked effect never does.

## Fix

From protocol level 3 such an effect carries its own resources too. Once it is parked and its first segment is watched, in either order, the orderer counts it on those instead.

That first fix left out the effects that only wait behind a parked one. A trace now follows the links from each parked effect (`internal/txn/outbox/trace.go`), and the orderer moves every effect that it reaches.
An added home traces its own effects when it is fed a `TRACE`, and returns a `TRACED` for each. The orderer then goes on in every home that awaits that effect.
A trace leaves out the effects that committed after the last first segment came to be watched, since those need no moving. So a cluster whose tools have all been used traces nothing.

## Tests

`TestAParkedEffectHoldsUpOnlyTheReadersOfItsOwnResources` and `TestAnEffectBehindAParkedOneHoldsUpOnlyTheReadersOfItsOwnResources`, in `internal/txn`.

## Cost

Two new tables, four new fields and two new kinds of item in the feeds, behind level 3. Each such effect stores the names of its resources, and one that has been moved has rows in memory.
A trace passes 1,024 effects in each sweep of 100 ms, and takes a sweep or two for each step from one home to another. The first reader waits for that.

## The attempt to break it

This was before the trace. With two homes, six effects with three resources each, under two first segments, were parked before anything had been read there. Readers of other tickets and users were answered, while readers of the effects' own resources and of the whole segment waited. That held after a retry that parked again, a restore, and a restart of every process, and all readers were answered once the effects had been retried, given up or declared done.

A tester then attacked the trace. Three chains of 60 effects each waited behind parked ones, under two first segments, with no added home and with two. Readers of other resources were answered within 1.3 s.
Readers of the effects' own resources waited, and saw every effect after the retry. That held with a restart of every process just after the first read, and with a retry during the trace. A restore during a trace was not tried.
