# translated-type-error-is-tried-for-ever: a session's function that turns a `TypeError` into its own no is run for ever

**Open.** A model found it while trying to break the fix of [commit-does-not-refresh-the-session](commit-does-not-refresh-the-session.md). 0.5.0 refused the call.

**How it shows.** A function of `sluice.sqlalchemy` catches the `TypeError` of `int(None)`, and raises a `ValueError` from it. It ran 14 times in 25 s, and its workflow did not end. With `from None` it is refused at once.

**Cause.** An error that is raised while a fault of the program is handled counts as that fault, so it is no refusal. See `_sessions/errors.py`.

**What is left to try.** To follow an error's chain only to faults of the database or the network.

**Test.** `slow/assumptions/translated_type_error_is_tried_for_ever.py`, which is expected to fail.
