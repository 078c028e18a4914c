# backup-copies-another-group: a backup succeeded with another group's data in a home's place

## How it showed

A tester of operations found it at 8371b97a. One of a home's three addresses had been mistyped, and led to a follower of the orderer. In three of ten backups the file `home-1` was a second copy of the orderer, and the command succeeded.

## Cause

The backup identified the home's leader, and then copied whichever address first said that it had caught up.

## Fix

The backup notes the id that the identified leader has for its group's data. It chooses only a replica with that id, and compares it again on the connection that copies. No message or format has changed.

## Tests

`TestABackupCopiesNoOtherGroupInAHomesPlace` in `internal/node`, and the finder's script.

## Cost

A backup asks each home's leader for its status once more.

## The attempt to break it

A tester ran the finder's script again: all ten backups had the home's own data. Nothing was found. A change of leader during a backup was not tried.
