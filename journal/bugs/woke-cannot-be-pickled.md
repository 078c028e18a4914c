# woke-cannot-be-pickled: a Python stage that pickles `tx.woke` is parked

**Fixed.** Found by a model that tested the operator's tools from outside.

`pickle.dumps(tx.woke)`, which a process pool or a cache would call, raises "Can't pickle local object", even in a stage that waited for a signal. The same stage commits with the SDK of 0.3.0.
This is what remains of [woke-is-no-longer-json](woke-is-no-longer-json.md).

**Promise.** N2.

**Cause.** `_Effects` in `sluice/_runs/woke.py` carries a closure.

**Fix.** `_Effects` is pickled as a plain list, and that counts as reading.

**Tests.** `test_to_pickle_woke_counts_as_reading` in sdk/python/tests/test_stages.py, and the script `stages/woke_cannot_be_pickled.py`.

**The attempt to break it,** by a model that had not written it. A stage that a signal woke pickled tx.woke, its copy and its deep copy with protocols 0, 2 and 5. All came back equal, and it committed.
