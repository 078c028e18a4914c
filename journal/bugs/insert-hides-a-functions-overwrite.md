# insert-hides-a-functions-overwrite: a statement that starts with `INSERT` gets a stale balance past the snapshot's guard

**Fixed.** Found by a model that tested the databases from outside.

A snapshot read 100, and a rival added 50. The caller ran `INSERT INTO journal SELECT $1, set_balance($1, $2)` with 110, and committed. Without the `INSERT`, the write fails.

**Promise.** [Reports](../../docs/reports.md#writes-after-a-snapshot) exempts only "SQL that only inserts", and says that a statement which calls one of the user's functions may write any record.

**Cause.** `writing` in `gateway/run/overwrite.go` takes the statement for harmless, because `OnlyAdds` in `sqltext` ignores its functions. 0.3.0 has it too.

**Fix.** An insert or an add that calls a function of the user's is judged as an overwrite, unless its resources name only keys that the snapshot has not seen. Without that exception, an order that takes its number from a function could not follow a list of orders. See [the rule](../unchanged-since-the-snapshot.md).

**Test.** `TestNoToolOverwritesARowThatOnlyASnapshotHasRead`, and the script of this name.

**Cost.** None measured.

**The attempt to break it,** by a model that had not written it. The first story fails rightly. With a literal segment in the resource the deposit is lost: literal-segment-hides-an-overwrite. It is lost too if the insert names only a new journal key, as documented.

**What that left is fixed too.** An insert's functions are now judged by their bodies, whatever keys it names: see [the rule by cells](../unchanged-since-the-snapshot.md#one-rule-by-cells).
