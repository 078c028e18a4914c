# An attempt's time-out was counted from before its gateway's fault

## How it showed

A tester of the core found it, with real processes. A gateway was cut off or paused for 12 s. An HTTP caller began a workflow with a time-out of 10 s just before the fault ended, and it aborted for good after 0.3 s.

## Cause

The deadline was the gateway's copy of the log's clock plus the time-out, and that copy moves only with the replies to heartbeats.

## Fix

If the copy is older than a twentieth of the time-out, and than half a second, the gateway asks the leader for its clock first.

## Tests

`TestAnAttemptThatBeginsOnAGatewayThatWasCutOffHasItsWholeTime`.

## Cost

Such a Begin takes one more round trip. An attempt can still lose as much of its time as that threshold.

## The attempt to break it

The finder's script passed. A gateway was also paused for 0.45 to 12 seconds before a Begin with a time-out of 0.4 to 10 seconds, once with the leader killed too, with a home and half upgraded from 1ecd375. All ten workflows committed.
