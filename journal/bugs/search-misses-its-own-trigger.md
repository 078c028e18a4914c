# search-misses-its-own-trigger: a search in PostgreSQL did not see what a trigger made of its workflow's write

## How it showed

A developer found it, while fixing [search-misses-its-own-statement](search-misses-its-own-statement.md). A trigger on a collection's table added a gift to each order.
A workflow set an order, searched the collection, found no gift, and committed. A read by key did see the gift.

## Cause

The gateway lays the run's writes over a search as they were written, and the database checked the search only before it made any of them.

## Fix

From level 3, a search that follows a write of any record in the database has a second step, in its place among the writes, with a digest of the keys and values that the run was told.
The lane makes the search there. If it finds anything else, the workflow aborts with `REFUSED_AT_COMMIT`, and the error says to search before those writes or in a later workflow, or to read the records by their keys.
The rule asks only what the search finds, so it also covers a trigger on another collection, a rule, a foreign key's action and a policy. A workflow that gives up after such a search is checked in the same way.

- The lane skips the step if the searched table and all that were written before it are plain, that is, known to run none of the user's code.
- The digest ignores how a value is spelled, since a `jsonb` column changes that.
- Another program may change the records between the two steps. So the lane applies the intent again before it refuses it, at least once and at most four times. The first step is then stale, and the run is repaired.

A transactional function in Python or TypeScript keeps its writes until it returns. Its own searches, like its own reads by key, come before those writes and their triggers, and that has not changed.
The refusal of a search after a statement stays too, since it comes at the call, where the workflow can still act on it.

## Tests

`TestASearchDoesNotMissItsOwnTrigger` in sdk/scenarios has nine workflows that must be refused, and nine that must commit beside an audit trigger and an `updated_at` trigger.
`TestSearchesInPlace` in internal/gateway/driver/pgdriver has another program's insert between the two steps. `TestOnlyEqualRecordsHaveOneDigest` is in internal/txn/search.

## Cost

- The workflow is refused, and is not repaired with the true result. That includes one that never looks at what the trigger changed, such as a time inside a value that it has set and then finds.
- A step has a new field, `searched`. On tables that are not plain, the lane makes one more query for each search that follows a write, and it applies a refused intent up to five times, which may use up a sequence's numbers.
- On such tables, a workflow is refused needlessly if another program changes the result between the two steps of every try, and changes it back before the next.
- A workflow that writes, searches and then gives up now has its writes tried out, as after a read by key. If a constraint refuses one, it ends with `REFUSED_AT_COMMIT` and not with its own error.

## The attempt to break it

A tester ran 500 random workflows (a third of them declining), 370 cases of odd JSON on json and jsonb tables with updated_at and audit triggers, runs of 256 calls, and 25 s of load with eight rivals, a foreign key and another program. All 438 commits of that load agreed with the audit log, and a cascade is now refused where it committed. Three things were right at ac2fae30 and are refused now: a search of another program's busy queue after slow writes (queue-search-is-refused-for-good, about 1%), a decline after a write that breaks a foreign key (a stated cost), and the number 1e-400 in a jsonb column. Under load the new code committed 438 against 650, in one run on shared cores. The fix is better than its bug.
