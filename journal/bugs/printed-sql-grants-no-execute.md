# printed-sql-grants-no-execute: the role cannot call the function that the printed SQL makes

**Fixed.** Found at b9791818 by a model that tested the operator's tools from outside.

**How it showed.** Where functions are not public by default, `tools check` found no mistake, and nothing ever committed.

**Cause.** The SQL granted only the tables, and the check asked only about those.

**Fix.** Both have `EXECUTE`. `tools sql` also prints its SQL if the tables exist and a grant is missing.

**Test.** `TestThePrintedSQLLetsARoleCallItsFunction`.

**Cost.** None.
