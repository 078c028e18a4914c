# search-misses-its-own-trigger: a search in PostgreSQL does not see what a trigger makes of its workflow's write

## How it showed

**Open.** A developer found it, while fixing [search-misses-its-own-statement](search-misses-its-own-statement.md). A trigger on a collection's table adds a gift to each order.
A workflow sets an order, searches the collection, finds no gift, and commits. A read by key does see the gift.

## Cause

The gateway lays the run's writes over a search as they were written, and the database checks the search before it makes any of them.

## Fix

None yet. Search before the write, or read by key. To refuse such a search, as after a statement, the gateway would have to know which writes run a trigger, and only the lane knows that for certain.
To refuse every search after a write would break the promise that a search has the workflow's own writes.

**A fix is left to try.** If an intent's writes run the user's code, the lane can make each search again in its place among them, and refuse the intent unless it finds what the run was told.
That needs a new kind of step, since the lane repeats every read in a session that sees none of the writes. It would also let a search follow a statement that does not change its result.

## Tests

`TestASearchSeesWhatItsOwnWriteHasTriggered` in sdk/scenarios, which is expected to fail.

## Cost

None.
