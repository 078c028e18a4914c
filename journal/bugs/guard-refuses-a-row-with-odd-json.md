# guard-refuses-a-row-with-odd-json: the guard refuses every update of a row whose `json` has an escaped U+0000

**Fixed.** Found by a model that tested the fixes of bookings from outside.

A SQL tool reads a table with a `json` column. Once the SQL of `tools check` had run, another program's update of another column of such a row failed with "unsupported Unicode escape sequence". No cluster was running.

**Promise.** "With no promise open, none of Sluice's constraints and triggers refuses anything" ([services](../../docs/services.md#a-database-and-a-call-that-may-refuse)).

**Cause,** by reading. The trigger that `usedTable.statements` in pgdriver's `guardreads.go` makes evaluates `changesRowSQL`, and so `to_jsonb(old)`, for every updated row. 0.3.0 has no such trigger.

**Fix.** The triggers compare the stored images of the two rows with `*=`, and name the held column itself. They convert nothing.

**Test.** `TestTheGuardComparesRowsThatAreNoJSONB`, and `admitted/guard-refuses-a-row-with-odd-json.py`.

**Cost.** A look into the catalog for each updated row of a table with a held column, in place of the conversions.
