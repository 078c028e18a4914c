# gateway-puts-back-a-dropped-policy: a gateway hides a restore that has just begun

**Fixed.** Found at ac61a7e0 by a model that tried to break [the fix of a second sale](clean-restore-confirms-a-second-sale.md).

**How it showed.** On a server that had once been promoted, the first statement of `pg_restore --clean` waited two seconds for a reader of `sluice_progress`. The restore then dropped a unique index, and waited for a report. The policy was back, a sold seat was sold again, and its mail left.

**Cause.** The proof of each second looked for a restore, renewed the server's mark, and then added whatever signs were missing. The renewal waited behind `DROP POLICY`, so the last step took the restore's work for a table of 0.5.0's. Without the reader, the gap is a round trip.

**Fix.** The query that finds a sign missing also looks for a restore, in the same snapshot.

**Test.** `TestNothingCommitsOnceARestoreHasDroppedARule`, case "that began in the middle of a proof".

**Cost.** A few lookups in the catalog a second.
