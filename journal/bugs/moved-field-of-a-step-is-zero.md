# moved-field-of-a-step-is-zero: a field that had moved into a nested model got its default

**Fixed.** Found by a model that was asked to break the fix of [renamed-field-of-a-step-is-zero](renamed-field-of-a-step-is-zero.md).

A release moved a field of a Python step's result into a nested model with a default. The resumed workflow committed 0 for the recorded 4,200.

**Cause.** That fix counted the names of members at any depth, and the moved field still had its name.

**Fix.** Paths are compared.

**Test.** The script is internal/lab/repro/scripts/clients/moved_field_of_a_step_is_zero.py.
