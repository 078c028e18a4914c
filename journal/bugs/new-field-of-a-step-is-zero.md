# new-field-of-a-step-is-zero: after a deploy, a step's new field reads as zero

**Fixed.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A deploy adds a field to a step's result. A paused workflow reuses the old record, reads zero or the default, and commits that, in Go and Python.

**Cause.** A record was set aside only if its type would drop one of its members, and not if the type would add one.

**Fix.** A step also runs again if its value has a member that its record lacks. Unchanged code may rely on a default, as when a provider's dict lacks a field of its hint. So in Python and TypeScript a record notes which members its own release adds, and only others count. Go's record is written by its own type, and needs no note.

**What remains.** A new field with `omitempty` in Go, or `.optional()` in Zod, says that it may be absent, and is.

**Test.** `TestAStepRunsAgainIfItsTypeWouldDropAPartOfItsRecord` in `client`, `test_only_a_default_that_the_step_has_not_heard_of_runs_it_again` in `sdk/python/tests/test_steps.py`, and `sdk/typescript/test/releases.test.ts`. The slow story is `slow/clients/new_field_of_a_step_is_zero.py`.

**Cost.** A release that adds a field pays for the step once more. So does a record of 0.5.0 that relied on a default.
