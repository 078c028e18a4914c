# untyped-undo-is-parked: a refund with no types of its own is parked once its charge's argument has lapsed

**Fixed,** for Pydantic's own checks against the clock. It is what [undo-is-refused-by-its-calls-validator](undo-is-refused-by-its-calls-validator.md) had left, which a model found that tested the clients and connectors from outside.

**How it showed.** A charge took a `FutureDatetime`, which passed before the workflow aborted. Its refund had no hints, and was parked.

**Cause.** Only the call's hints can make the value that the call was given, and they now refused it.

**Fix.** Such an argument is loaded by the call's hint without its checks against the clock. Those change no value, and every validator still runs, so the undo gets what the call got.

**What remains.** [validator-parks-an-untyped-undo](validator-parks-an-untyped-undo.md).

**Tests.** `test_an_undo_with_no_hints_takes_a_time_that_has_passed` in sdk/python/tests/test_lost_results.py, and the script `connectors/untyped_undo_is_parked.py`.
