# own-schema-hides-a-loss: tables in `sluice_state` outlived a restore of `public`

**Fixed,** before any release. Found by reading, and then run on real processes.

**How it showed.** After `pg_restore --clean` of `public` alone, 98 of 1,011 confirmed commits were gone, and none was parked.

**Cause.** Sluice believes its own tables, and nothing tied those to the schema that they had left.

**Fix.** A sequence stays there, which a restore sets back: [restoring-one-schema](../restoring-one-schema.md).

**Test.** `TestARestoreThatLeavesOutOurSchemaHidesNoLoss`, `TestOurTablesVouchForNothingAfterARestoreWithoutThem`, and `TestOurTablesStillVouchAfterOtherWork` for false alarms.

## What a tester found

All four are fixed, and none occurs unless the tables have moved. Their tests are in pgdriver's `sentinel_test.go`, and fail without the fixes.

| how it showed | cause | fix |
| --- | --- | --- |
| After a restore to an older dump, the data of a newer one was reloaded. The commits between the two restores were gone, and none was parked | The first restore had set the sentinel back too, so the second moved it forward | A sentinel that has been set far ahead of its note counts as restored |
| Both schemas were restored, and then a newer `public`, while no gateway looked. Sluice's tables counted one commit where the rows had two, so a plain replay would have repeated the second | Any sentinel ahead of a dump's note passed for that dump's | One that was made after the note was loaded counts as restored |
| While `public` was being restored, a read was refused for a missing table or key, which can park a submission | Only Sluice's own tables showed that a restore was under way | A refusal waits unless the database passes its proof |
| With six drivers, 19 of 1,800 proofs timed out, each of which reports the database as down | Every proof queued for the sentinel's lock, which is held through a flush | A proof leaves the advance to whoever has the lock |

The move has since been [taken out](../restoring-one-schema.md#why-the-schema-went), with these tests.
