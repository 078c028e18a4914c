# A collection's table is used only in the lane

A reversible or irreversible statement runs in a transaction of its own. It may not name a collection's resources, since only record tools write those. But nothing stopped it from using the collection's table.
With no fault, `statement_on_a_collections_table.py` showed three wrong results on 0.4.0:

| a workflow | the result |
| --- | --- |
| puts 50, and takes 1 with a reversible statement | 50 |
| empties the row with an irreversible statement, and puts 50 | 0 |
| gets a record that another's open statement has changed | it commits on the write of a workflow that aborts |

| option | verdict |
| --- | --- |
| let the statement name the records as its resources | weighed only: the log would hold values that it does not know, and every record operation would need a case for a pending statement |
| take the statement to touch the whole collection | weighed only: the same, and all of the collection's workflows would wait |
| refuse the file | weighed only: a trigger can be added after the file is applied, and a file is taken while its database is down |
| refuse a statement that writes the table | built first. A statement that reads the table still missed its own run's put, and could name no resource for that |
| **refuse the call of a statement that may read or write the table** | chosen. A record tool or a bufferable statement does the same job, and a refusal there comes before the commit |

`gateway/run/onepath.go` has the rule. It covers a hold's statement, an undo, a deciding statement, triggers, cascades and partitions. An irreversible statement whose code does not show its tables may use any.
A reversible one comes before the commit, so it runs, and is rolled back if `pg_locks` shows such a table.

## Cost

A question to the catalog for the statement and for each collection of its database, cached for a second. Record tools and bufferable statements pay nothing. Nothing was timed.
Tables are compared without their schemas, so `archive.stock` counts as `stock`.

## Tests

That script, and `TestNoStatementOutsideTheLaneUsesACollectionsTable`.
