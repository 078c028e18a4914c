# upgrade-locks-an-id-that-is-used-again: an id that committed just after an upgrade was locked for 30 days

**Fixed.** Found by a model that tested upgrades from outside. It came from the fix of [old-id-runs-again](old-id-runs-again.md).

**How it showed.** A program uses an id again on purpose, as 0.3.0 allows. Its operator follows the changelog, and sets `id_memory` right after `upgrade finish`, since it is refused before. An id that committed between the two commands was `FORGOTTEN` for 30 days, and nothing freed it.

**Cause.** A tombstone's end was fixed at its commit, even if no setting had asked for it.

**Fix.** A stated `id_memory` also shortens the default's tombstones (`hasTombstone` in `txn/outcome/tombstone.go`). One that an earlier setting asked for keeps its end, as was promised.
To accept the key before the finish would not do: a gateway of 0.3.0 could not load the file, and an operator who learns of it later would still be stuck.

**Tests.** `TestAnIDMemoryAlsoHoldsForIDsThatCommittedUnderTheDefault`, and the script `operator/upgrade_locks_an_id_that_is_used_again.py`.

**Cost.** A shortened tombstone stays on disk for its 30 days. Replicas sweep at different times, so a row that a later setting could bring back must not be swept.
