# restored-schema-loses-commits-unnamed: a restore of the user's own schema loses commits unnoticed

**Open.** Found at b9791818 by a model that tested the operator's tools from outside.

**How it showed.** The shop's tables are in a schema of their own, and Sluice's are in `public`. `pg_dump -n app` and `pg_restore --clean` lose five confirmed orders. Nothing is parked, and 11 of 6 pallets are sold.

**Cause.** The proof in `pgdriver/floor.go` reads only `sluice_progress`, which that dump does not touch. It is the loss of [restoring-one-schema](../restoring-one-schema.md), which was taken to have gone with the move.

**A fix to try.** Keep a progress row in each schema that has a collection's table, and prove each. Or refuse a collection outside the schema of Sluice's tables.

**Test.** The slow story `slow/operator/restored_schema_loses_commits_unnamed.py`.
