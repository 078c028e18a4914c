# printed-sql-grants-no-execute: the printed SQL grants no `EXECUTE`

**Open.** Found at b9791818 by a model that tested the operator's tools from outside.

**How it showed.** In a database that revokes `EXECUTE` from `PUBLIC` by default, an administrator runs what `tools sql` prints, and `tools check` finds no mistake. Nothing ever commits there. `sluice status` does say why.

**Cause.** `makeTablesSQL` in `pgdriver/install.go` grants only the tables, and `usableSQL` asks only about those.

**A fix to try.** Grant `EXECUTE`, and check it.

**Test.** The slow story `slow/operator/printed_sql_grants_no_execute.py`.
