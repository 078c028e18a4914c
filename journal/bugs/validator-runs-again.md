# validator-runs-again: a validator changes a committed call, or parks a repeated one

**Open.** It is what remains of [undo-runs-the-calls-validator](undo-runs-the-calls-validator.md) and [deploy-changes-a-committed-call](deploy-changes-a-committed-call.md). The author of those fixes named it.

**How it shows.** A Python validator caps an amount at a limit, which falls from 100 to 20 after a call's first try has lost its answer. An irreversible payment that committed as 80 is sent again as 20, under the same key. A keyed reversible debit is refused unrun, and parked in doubt.

**Cause.** Each try builds the function's arguments from the logged JSON, which runs their validators. Only a reversible call compares the result with the log.

**What is left to try.** To log what the validators have made before the commit, and build each try's arguments without them, as an undo's are. Failing that, to park a held call whose arguments have changed.

**Test.** `slow/clients/validator_runs_again.py`, which is expected to fail.
