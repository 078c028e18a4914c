# abort-misses-a-submission: `sluice abort` refuses a submitted workflow that has no attempt in the log

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** `sluice abort` of a delayed workflow, or of a running one that had only held calls, answered "the log has no open attempt". The workflow then committed. The runbook says that an abort fails a submitted workflow for good (N114).

**Cause.** `Operator.Abort` cancels the submission last, and returned before that if it had listed no attempt.

**Fix.** It goes on to the cancellation, and shows what came of it. It fails only if the id is neither open nor submitted.

**What that left, and its fix.** An attempt that is run directly, and has only read or held calls, is known only to its gateway, so the command could not name it and it could still commit.
The command now logs a denial of the id, under an attempt number that no caller has. A denial is final for every attempt that opens later, and [the log refuses it if one is open](barred-id-commits.md). The price is that a mistyped id is barred for `outcome_memory`. `TestAnOperatorAbortsAnAttemptThatOnlyItsGatewayKnows` is the test.

**Tests.** `abort_misses_a_submission.py` fails without the fix. `TestCommands` has the two answers.

**Cost.** None. A second abort of a submission that has failed now succeeds, as a second cancellation does.

**The attempt to break it,** by a model that had not written it. Aborted a delayed submission, a running one with only a held call, a committed one, an unknown id and a child parked by a recovery. Each answer was right, and no aborted one sent its mail.
