# A lane made one batch again without end

## How it showed

A tester of recent fixes found it, with real processes. A trigger notified by a command that it built, and some workflows defined a custom setting. 2 of 80 workflows committed, and the gateway opened 30 sessions a second.

## Cause

The batch was rolled back because two of its intents had notified. Its second try needed a new session because of the setting, and that session did not know of the notifications, so it put the same intents together again. The replacement of sessions had brought this in.

## Fix

The new session takes over what the old one has found out about notifications.

## Tests

`TestANewSessionKnowsOfHiddenNotifications`.

## Cost

None.

## The attempt to break it

A tester attacked the fix. With hidden and visible notifications and with a setting, 80 of 80 workflows committed in about 3 s, and a listener that had started beforehand got 80 notifications. The finder's script can count fewer, because its listener starts too late.
