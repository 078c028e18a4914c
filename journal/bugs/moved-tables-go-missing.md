# moved-tables-go-missing: the SQL of `sluice tools sql` stopped a database, and its cure could hide lost commits

**Fixed,** before any release. Found by a model that tried to break the schema `sluice_state`.

1. The manual gives that command as the way to install a guard, and its script also moves Sluice's tables. A gateway of 0.4.0 then missed them, and had every commit parked as lost. The database stayed stopped after that gateway had gone. Only the changelog said to wait.
2. A dump from before the move, restored after it, leaves two sets of tables. The only cure that was offered dropped the dump's set. The newer one would then have vouched for commits that the rows lack.
3. A second cluster with the same role, and its tables in another schema of that database, would have seen two sets and stopped. The same cure dropped its tables.

The first was run on real processes. The others were found by reading.

**Cause.** The script assumed that every user of the tables looks in the new schema, and the cure that the dump is the newer set.

**Fix.** The script refuses, before any effect, while a session is named as those of 0.4.0 are, or a third schema has such tables. Sessions are now named `sluice gateway`. The cure names all three cases.

A gateway of 0.4.0 that was down during the move, and was put back, still parked the commits. Only level 6 gives a database its id, so the script now also refuses one that has commits and no id.
A database with neither is left unused until that level is in force, when such a gateway cannot join. The refusal, and the gateway's at level 6, were run with the real 0.4.0.

**Test.** Three cases of `TestSluicesTablesMoveToTheirOwnSchema`, and `TestNoCommitIsRecordedWhereAGatewayOf040WouldMissIt`.

The move has since been [taken out](../restoring-one-schema.md#why-the-schema-went), with these tests.
