# restore-loses-session-calls: a restored database loses a session function's calls unnoticed, and their undos still run

Found by a model that [built a shop from the manual](../existing-shop.md#a-ticket-shop-from-the-manual-alone).

A dump was restored that lacked three orders. Sluice parked their rows and statements, and `sluice replay` brought back the seats, bookings and money. The points that a function of `sluice.sqlalchemy` had awarded stayed lost, and nothing named them.
Then a dump was restored between such a call and its workflow's abort. The undo took back 100 points that the database no longer had, so 590 became 490. Nothing was parked.

**Cause.** To the cluster this is a hosted function, whose service is believed to keep what it confirms. The guide warned only of a failover. An undo has a key of its own and is not told its call's, so it cannot look for that call in `sluice_functions.calls`.

**Fix.** A reversible call stores a second row in its transaction, under a digest of its workflow, name, arguments and result, which its undo is told too. The row counts the equal calls that stand. An undo that finds none is refused, and so is parked with the cause.
It is not skipped, since a row that has expired looks the same. To send the call's key with the undo would have changed the log's effects, for one SDK's sake.

**The attempt to break it** parked 20 of 57 sound undos. The digest had the result's JSON as the function gave it, but the worker loaded that and spelled it again for the cluster. So `5` for a `float` became `5.0`, and a dict for a dataclass gained its defaults.
Now the result takes its type before it is stored, and the stored text is sent as it is. `test_an_undo_finds_a_call_whose_result_its_type_has_spelled_anew` in `sessions.py` never gets its undo without that.
Odd arguments, async sessions, a second version, equal calls in `tx.all`, a repair, and a worker that died after the COMMIT of a call and of an undo were all undone once. After a restore, a lost call's undo spared another workflow's row that had got the same id.
Owners' tokens, racing branches and added arguments were only read: an undo has its call's own payload.

**What stays a condition.** A committed call that a restore loses is not named, as at any service that forgets what it has confirmed. The cluster has no connection to a function's database.

**Test.** `TestPythonALostSessionCallIsNotUndone` in `sdk/scenarios` restores to between two equal calls. One is undone, and the other's undo is parked.

**A second reader's verdict: that condition is unbuilt work, and is not out of any runtime's reach.** An HTTP service may offer no way to ask. But a session function's key commits with its changes, in a table of the SDK's, and a worker could look there as a gateway does for statements.
Reading found no fault in the undo's fix.
