# undo-runs-the-calls-validator: an undo runs its call's validators again

**Open.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A Python undo still runs the call's validators. One that caps an amount at the balance silently turns a refund of 80 into 20. Only the protocol warns of that. One that raises `KeyError` for a used voucher blocks its undo.

**Cause.** `UndoArguments.load` in `sluice/_app/undo.py` validates again, for workers of 0.4.0.

**A fix to try.** Mark logged arguments as validated, and never validate those again.

**Test.** The slow story `slow/clients/undo_runs_the_calls_validator.py`.
