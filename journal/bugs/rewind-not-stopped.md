# A gateway knew of a rewound log, and the others went on

## How it showed

Two disks were put back to old copies. One gateway noticed and refused the leader. A second was restarted, and committed an id again.

## Cause

The gateway that had the proof only refused for itself.

## Fix

It now logs its question whether the log has reached its mark. A leader that was merely deposed cannot commit that. From level 3, a group that must say no starts, commits and sends nothing until `sluice recover`, and tells each caller why. That goes for the orderer and for homes. A mark that is older than the 1,000 leaderships which a log keeps stops nothing.

What stays: with no surviving witness, nothing can tell. Another gateway can also commit in the moment before the witness reaches the leader.

## Tests

`TestRewindNotStopped` in `internal/lab/repro`, and `TestALoggedMarkThatTheLogLacksStopsItUntilItIsRecovered` in `internal/txn`.

## Cost

None.

## The attempt to break it

The aim was to stop a healthy cluster. `TestNoMarkThatTheLogHasGivenStopsIt` logs every mark that the orderer gave over 1,050 leaderships, and none stops it. The rest was only read: a home has the same rule, and a gateway tells only the founding or recovery from which it had its mark. Nothing was found.

## Who found it

It was known before 1ecd375, and a reviewer of the known limits reproduced it there.
