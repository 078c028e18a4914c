# restored-schema-loses-commits-unnamed: a dump of the shop's schema leaves Sluice's tables to vouch for what is gone

**Fixed.** Found at b9791818 by a model that tested the operator's tools from outside.

**How it showed.** The shop's tables were in `app`, and Sluice's in `public`. `pg_dump -n app` and `pg_restore --clean` lost five confirmed orders. Nothing was parked, and 11 of 6 pallets were sold.

**Cause.** Sluice made its tables in the role's first schema, and took it that the user's rows were there.

**Fix.** It makes them in a schema that has a collection. If the role cannot, nothing commits, and the reason names `sluice tools sql`, whose SQL makes them there and extends the search path. Tables that an earlier release has put elsewhere go on working, but `tools check` fails until that SQL has moved them. [The options](../noticing-a-restore.md).

**Test.** `TestOwnTablesAreInASchemaWithACollection`.

**Cost.** A role with a schema of its own now needs an administrator once.

**Left.** [Several schemas](one-of-two-schemas-is-restored.md). A service with only statements, or whose collections' tables are made after Sluice's, still uses the first schema.

**The attempt to break it** upgraded clusters of 0.5.0 whose role had a schema of its own, had its collections off the search path, or could create nothing. All went on committing, the printed SQL moved or mended the tables, and a later loss was replayed.
A first start of the first two kinds now waits for that SQL, which the changelog did not say. Where it changes the search path while gateways run, their old sessions miss the tables, and sound commits are parked as lost. The status now says to stop them first.
A dump from before the move, restored with `--clean`, leaves two sets of tables. The restored set came first on the path in both tries, so the loss was named. Drop the other before you move them again.
