# new-field-of-a-step-is-zero: after a deploy, a step's new field reads as zero

**Open.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A deploy adds a field to a step's result. A paused workflow reuses the old record, reads zero or the default, and commits that, in Go and Python.

**Cause.** The fix of [renamed-field-of-a-step-is-zero](renamed-field-of-a-step-is-zero.md) does not notice a member that the record lacks.

**Test.** The slow story `slow/clients/new_field_of_a_step_is_zero.py`.
