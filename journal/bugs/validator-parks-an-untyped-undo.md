# validator-parks-an-untyped-undo: a refund with no types of its own is parked once a validator refuses its charge's argument

**Open.** Found by the model that fixed [untyped-undo-is-parked](untyped-undo-is-parked.md).

**Cause.** The user's validator, or a Zod schema, now refuses the argument. The parked undo's reason names the hint or the `undoSchema` to add.

**What was tried.** Leaving out the checks against the clock mends only Pydantic's own, and only outside a class, since Pydantic reuses a class's compiled validator.

**Why not to skip the validator.** One validator may both convert a time to UTC and check it. Without it the undo would act on another value, and say nothing.

**What is left to try.** To log the validated arguments with the call, and load those with no validators. To refuse every undo without types would refuse many sound programs.

**Test.** The script `connectors/validator_parks_an_untyped_undo.py` is expected to fail.
