# absent-delete: a delete that found no row missed one that another program inserted

## How it showed

A tester of the connectors found it. A workflow deleted a user's session, which was absent, and then disabled the user. Another program read the user with a lock, and inserted a session if the user was enabled.
Either order leaves no session, but 31 of 300 races left a disabled user with one.

## Cause

A delete of an absent row locks nothing. The [last check of absent rows](absent-row-overwritten.md) left it out, as if it were a put, whose insert locks the key.

## Fix

A row that a delete did not find is confirmed absent once the intent's writes hold their locks, like one that a get did not find. If it is there, the intent is stale, and its next try deletes it.
Only the driver changes, so the fix applies at every level.

## Tests

`TestEdgesOfTheLane`, in `internal/gateway/driver/pgdriver`, has the race in a first attempt and in a long one.

## Cost

A workflow that deletes an absent row is applied stepwise, and needs one of the pool's connections for that check.

## The attempt to break it

The finder's script now holds. Under the load and faults described for caught-lock-timeout, 6,200 workflows deleted an absent session and disabled its user while another program logged that user in. No disabled user kept a session, whereas the code before the fix left 27 in 1,751 races. A delete of an absent row before or after a TRUNCATE of its table also committed rightly.
