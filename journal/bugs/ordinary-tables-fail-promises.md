# ordinary-tables-fail-promises: an enum, a timestamp, a credit limit and a rule

**Fixed.** Models found them on schemas such as an ORM makes.

| how it showed | cause | fix |
| --- | --- | --- |
| An enum column made every promise on its table fail, once Sluice's own tables existed | The list of a column's types ended with an enum's base type, 0. Every table's constraint has that `contypid`, so Sluice's `sluice_restore` counted as this table's | The list leaves out 0 |
| With an `updated_at` trigger, 200 bookings took 24.6 s and 610 sessions | The guard's triggers read `sluice_guard.promising` without `nullif`, so the lane replaced each session that had defined it | With `nullif` they take 2.8 s and 4 sessions |
| An order within a credit limit of -100 failed for good | A `min` that is an argument, or a debit with none, counted as 0 for the floor of the held units | The floor is the argument's `minimum`, or else as low as can be. `tools check` prints the change |
| With a rule that says `DO ALSO UPDATE`, every promise failed with PostgreSQL's words about `WITH` | A rule cannot rewrite the statement that changes pins and held units together | `tools check` and the refusal name the rule |

**Test.** `TestPromisesOnOrdinaryTables`.
