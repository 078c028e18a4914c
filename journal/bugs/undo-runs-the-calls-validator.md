# undo-runs-the-calls-validator: an undo runs its call's validators again

**Fixed.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A Python undo still runs the call's validators. One that caps an amount at the balance silently turns a refund of 80 into 20. Only the protocol warns of that. One that raises `KeyError` for a used voucher blocks its undo.

**Cause.** `UndoArguments.load` in `sluice/_app/undo.py` validates again, for workers of 0.4.0.

**Fix.** That second validation is deleted. It needs no mark: since 0.5.0 a call runs only if its logged arguments are what its validators make of them. A mark would also have missed the calls that 0.5.0 has logged.

**What remains.** A keyed call that is run again after a lost answer meets its validators again. If they now give another value it is refused unrun, and is parked in doubt.

**Test.** `test_an_undo_runs_no_validator_of_its_calls` in `sdk/python/tests/test_releases.py`. The slow story is `slow/clients/undo_runs_the_calls_validator.py`.

**Cost.** The calls of a Python worker of 0.4.0 must have ended before a new worker undoes them. The changelog says so.
