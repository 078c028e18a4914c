# search-misses-its-own-statement: a search in PostgreSQL did not see its workflow's SQL statement

## How it showed

A developer found it, while fixing [add-lost-inside-a-function](add-lost-inside-a-function.md). A Go workflow gave Ada's order to Bob with a bufferable statement, searched for her orders, and still found it.
It wrote that record back, which undid the statement, and committed. In any SDK a workflow could commit on such a search.

## Cause

A statement is held until the commit. The gateway lays only the run's operations on records over a search, and the database checks a search before any of the run's writes.

## Fix

From level 3, a search of a collection in PostgreSQL fails with `INVALID` if it follows a bufferable statement of its run. The error says to search before that call, or to read the records by their keys, which sees the statement.
A statement that only notifies is let through. No other can be: its `resources` may not name a collection, and a trigger, a view or a function may write to a table that its text does not name.

To see the statement, the search would have to be rehearsed after the run's writes, and checked both before and after them at the commit. That needs a new kind of step, and was not built.

## Tests

`TestASearchDoesNotMissItsOwnStatement` in sdk/scenarios. The tests of a record that is found, in `TestPythonRecordTools` and `TestTypeScriptRecordTools`, now expect this error after a statement, in place of the one that says to read the record again.

## Cost

A search is refused even after a statement that changes only other tables, such as an insert into an audit log. Make that call after the search.

## The attempt to break it

A tester ran ten Python workflows and one in TypeScript on a real server with PostgreSQL, with dda6b0bf as the control. The fix is better than its bug: a search after a statement that took 3 of 10 committed on a stock of 10 there, and is now refused.
A search still commits before a statement, and after a SQL read, an irreversible statement, a notification or a `set`. A read by key sees the statement. The Python program of the guide to records runs as before, and no program in `examples` calls `find`. No wrong commit was found.

Two correct programs that committed are now refused: a search after an insert into an audit log, and a loop that makes a statement for each page of a search. That loop must fetch all its pages first.
So were the workflows of the outside check that insert an order and then search, in the trials `database` and `wild_database`. They [now search first](../changed-tests.md#searches-in-the-outside-check).
No frozen promise is narrowed. D22 speaks of what a search finds, and the documents then said that it missed the workflow's statements. The refusal is a call's error, like that of a SQL read after a held write, so D40 covers it in the same way.
