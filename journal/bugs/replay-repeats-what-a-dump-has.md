# replay-repeats-what-a-dump-has: a gateway spoils a restore, and the replay pays a deposit twice

**Fixed.** Found by a model that tried to break the fixes of lost commits.

An operator makes a new server at the old address and restores a dump. The idle gateway has already made its tables there, with the row "primary at ...", which the dump has too. `pg_restore` reports a duplicate key among its other errors, skips all of `sluice_progress`, and loads the rest. Sluice names the dump's own commits as lost, and a plain `sluice replay` repeats them and reports success: 1,030 cents for 530.
With a single host that was once promoted, `dropdb`, `createdb`, one workflow and `pg_restore` gave the same sum.

**Cause.** `host.notePrimary` in `pgdriver/standbys.go` writes to a database that lacks its floor. By reading, so do `keepMark` and `mark` in `marks.go`. Their rows have the keys of the dump's.

**Fix.** The row that names a primary, and a mark that is put back, have the time of their writing in their keys (`pgdriver/notes.go`), so no dump has those keys. To write only above the floor would not do, since an audit of the empty database lowers the floor.
A server's first mark cannot have the time in its key, since gateways that start together must agree on one mark. From level 5 it has the server's start and the table's file there. Until then gateways of 0.3.0 must find it under the plain key.
By reading, one such row was left: a gateway that withdrew a joint commit from the empty database closed its lane there.

**Test.** `TestAGatewayLeavesNoKeyOfADumpInAnEmptyDatabase`, and the script `databases/replay_repeats_what_a_dump_has.py`.

**Cost.** Two gateways may each store a copy of such a row.

**The attempt to break it,** by a model that had not written it. An open order committed between createdb and pg_restore. It held with one database, and broke with two: joint-commit-spoils-a-restore.

**Another attempt,** by another such model. A restarted gateway without pg_control_system() wrote its marks into the emptied schema of a promoted server before the dump was loaded. The replay made only the one missing commit. Held.
