# A paused relay applied an intent that an operator had settled

## How it showed

A gateway was paused with an intent, and the lane stopped after a failover. The operator recovered the database, found no row, and resolved the workflow. The gateway woke and applied the intent.
After `give-up` an aborted workflow had a row, and after `retry` a committed one had two.

## Cause

A relay's only fence is `last_grant` in the lane's row. A lane that stops is followed by one with another name, so nothing ever raised the old row's grant.
Raising it at the stop would not do, because the database that is in use then may be the wrong copy.

## Fix

Before a gateway logs a resolution, it asks the log whether the effect stands for an intent of a stopped lane. If so it closes that lane in the database that is now in use: it ends the lane's
sessions, and gives its row the greatest grant. If it cannot, nothing is resolved.

The old relay may also wake between the operator's look and the resolution. So from level 3 a lane that stops keeps the ids of its intents. If the closed row names one of them, the database's
history is the log's, and an intent that it has accepted can only be resolved as `done`.

One thing remains. An operator who moves to yet another copy of the database after resolving leaves the fence behind, and no runtime can write to a copy that it cannot reach.
For a restore of Sluice, see [old-relay-after-restore](old-relay-after-restore.md).

## Tests

`TestOldRelayAfterResolve` in `internal/lab/repro` runs the original script in both ways. `TestEdgesOutsideTheLane` closes a lane under a frozen relay, and checks what is known to be applied.
`TestForcedRenamingOfADatabaseParksItsIntents` has a `give-up` refused.

## Cost

An intent of a stopped lane cannot be resolved while its database is unreachable, unless the database is dropped from the configuration by force. Each resolution takes one more query. The lane's row has a new field.

## The attempt to break it

The tests failed when the lane was not closed before a resolution, and when its row kept an ordinary grant. The test of a frozen relay passed without the ending of its session, because the relay's own time limits freed the lane. They are now out of reach, and it fails too.
A restore was only read. Its procedure stops every gateway first, so no relay of the abandoned history is left, and resolving its parked intents sends nothing. A gateway that is left running against that instruction has [since been fenced](old-relay-after-restore.md).

## Who found it

A reviewer of delivery found it at 1ecd375.
