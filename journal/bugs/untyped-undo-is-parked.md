# untyped-undo-is-parked: a refund with no types of its own is parked once its charge's argument has lapsed

**Open.** It is what [undo-is-refused-by-its-calls-validator](undo-is-refused-by-its-calls-validator.md) has left.

**Cause.** Only the call's validators can make the value that the call was given, and they now refuse it. The raw JSON may be another value. The parked undo's reason names the hint or the `undoSchema` to add.

**What is left to try.** Nothing was built. To refuse every undo without types would refuse many sound programs, since no SDK can tell which validators lapse.

**Test.** The script `connectors/untyped_undo_is_parked.py` is expected to fail.
