# upgrade-parks-a-sessions-undo: the new SDK would not undo a session's call that 0.5.0 had made

**Fixed.** Found before its release, by a model that ran the same programs with the SDKs of 0.5.0 and with the new ones.

**How it showed.** A worker of 0.5.0 took 3 of 10 through a session. The workers were replaced, and the workflow aborted. The undo was parked, and the stock stayed at 7. With the new SDK on both sides it went back to 10.

**Cause.** Since [restore-loses-session-calls](restore-loses-session-calls.md) an undo looks for a second row of its call's. The SDK of 0.5.0 writes none.

**Fix.** A new answer says that it is counted. An undo that finds no row goes on while the table has an answer of the old form that has not expired.

**Rejected.** To look for an old answer with the undo's result. The old worker spelled a result anew before it sent that, so sound undos would still be parked.

**Test.** `test_a_call_that_the_last_release_has_stored_is_undone` in `sdk/python/tests/session_faults.py`.

**Cost.** For twice `key_lifetime` after the last old worker's call, the undo of a call that a restore has lost runs, as in 0.5.0. An undo that finds no row scans the table.
