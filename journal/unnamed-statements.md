# A statement without resources touches its tables

A bufferable SQL statement need not have `resources`, since its lane orders it with all else that goes through that lane. But four rules outside the lane compared only names, and so took such a statement to touch nothing:
[the wait for an open reversible call](bugs/undo-overwrites-a-statement-without-resources.md), [a run's own reversible call](bugs/statement-overtakes-its-workflows-insert.md),
[its snapshot tool](bugs/snapshot-tool-misses-its-workflows-insert.md) and [a model's repeat](bugs/reopening-by-sql-is-dropped.md).

| option | verdict |
| --- | --- |
| require `resources` in a database that has reversible statements | weighed only: it breaks released configurations, and leaves the repeats |
| take it to touch its whole database | weighed only: an insert into an audit table would wait for every open reversible call, and fail its own run's |
| **take it to touch all of each table that it may use** | chosen. The driver already follows statements through functions, views, triggers and cascades |

`gateway/run/unnamed.go` has the rule. In a seal, such a statement gets the first segments of the reversible statements with which it shares a table. So the log orders it as any other, and no format changes.

## Cost

- It waits for all open calls of those reversible tools, and not only for those on its row. Giving it `resources` ends that.
- A reversible statement or a snapshot tool fails after it, even if they are about another row of its table.
- A model's repeat aborts after such a statement on the first call's table. A statement and a record are compared by table too, even if the statement has resources.
- A question to the catalog for each such tool, cached for a second. Nothing was timed.

## The attempt to break it

A model that had not written it found that inserts paid for the rule. Twenty workflows that each took their own seat, and then inserted into an audit table that the seats' trigger fills too, committed one at a time, and 19 were undone first.
A new order waited for any open payment, and failed another order's mail after a snapshot. So two inserts now share nothing, a seal gets no resources for an insert, and a trigger with `EXECUTE` is taken to keep a history.
`TestAnInsertWithoutResourcesIsApartFromOtherInserts` has those.
That went too far: an undo that deletes all of a cart's lines erased a rival's committed insert. So an insert [does wait](bugs/undo-erases-a-rivals-insert.md) for the tools that delete from its table, or update it other than by key.

An update by key was still [not safe](bugs/undo-overwrites-a-rivals-new-key.md), so an insert now waits for every reversible tool that reads or changes its table. Only two inserts are apart.

## What is left

- A reversible statement with `resources = []` is still isolated from no other workflow, as the manual says.

An `EXECUTE` trigger is [no longer](observed-tables.md#what-still-goes-by-the-text) taken to keep a history.
