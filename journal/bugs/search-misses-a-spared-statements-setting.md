# search-misses-a-spared-statements-setting: a search ran without the tenant that its workflow had set

## How it showed

A tester of the clients found it, with no fault and no rival. A table of bookings had row security, and a workflow called a statement that set its tenant, which had `touches_records = false`.
It then searched for a room's bookings, found none, and booked the room. A second workflow did the same, and both committed.

## Cause

It was a regression from ae6320c9, which let a search follow such a statement. The statement is held until the commit, so the search and its check ran without the setting, and saw no rows.

## Fix

That commit is undone. A search is refused after every bufferable statement that does more than notify.

## Tests

`TestASearchDoesNotMissItsOwnStatement` in sdk/scenarios has a workflow that sets a tenant and then searches.

## Cost

A search is [again refused](spared-statement-still-blocks-a-search.md) after a statement that really leaves the records alone.

## The attempt to break it

A tester attacked the fix. The finder's script now has both searches refused, and its reads by key end rightly. Random workflows with statements and notifications before searches broke nothing in this fix, but showed an older crash (notify-after-an-invalid-call-crashes).
