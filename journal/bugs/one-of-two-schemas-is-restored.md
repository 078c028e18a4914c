# one-of-two-schemas-is-restored: a restore of a schema that lacks Sluice's tables is not noticed

**Open.** Found by the model that fixed [the case of one schema](restored-schema-loses-commits-unnamed.md).

**How it shows.** A workflow writes to `public` and to `billing`, and Sluice's tables are in `public`. A dump of `billing` alone is restored. The workflow's bill is gone, and nothing is parked.

**Cause.** A database proves its history by one set of tables.

**What is left to try.** A copy of the lanes' rows in each schema, kept by a trigger, and a replay of one schema's writes. [The options](../noticing-a-restore.md) say why the cheaper ways fail.

**Test.** `TestARestoreOfOneOfTwoSchemasIsNoticed`, which is expected to fail.
