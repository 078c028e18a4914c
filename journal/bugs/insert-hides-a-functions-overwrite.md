# insert-hides-a-functions-overwrite: a statement that starts with `INSERT` gets a stale balance past the snapshot's guard

**Open.** Found by a model that tested the databases from outside.

A snapshot read 100, and a rival added 50. The caller ran `INSERT INTO journal SELECT $1, set_balance($1, $2)` with 110, and committed. Without the `INSERT`, the write fails.

**Promise.** [Reports](../../docs/reports.md#writes-after-a-snapshot) exempts only "SQL that only inserts", and says that a statement which calls one of the user's functions may write any record.

**Cause.** `writing` in `gateway/run/overwrite.go` takes the statement for harmless, because `OnlyAdds` in `sqltext` ignores its functions. 0.3.0 has it too.

**Proposed rule.** An insert or an add is harmless only if it calls no volatile function of the user's.

**Test.** `record/insert_hides_a_functions_overwrite.py` is expected to fail.
