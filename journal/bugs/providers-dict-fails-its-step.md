# providers-dict-fails-its-step: unchanged Python code could not record, or reuse, a provider's dict

**Fixed.** Found by a model that was asked to break the fix of [renamed-field-of-a-step-is-zero](renamed-field-of-a-step-is-zero.md), which had caused it.

## How it showed

A step returned a provider's dict with a member that its hint lacked. If a validator needed the provider's shape, the step raised. If one converted an amount, the record was never reused, so the step was paid for in each run and its person was asked again.

## Cause

That fix recorded the loaded value in place of such a dict. A validator need not accept its own result.

## Fix

The dict is recorded as it came, with a digest of the paths that its type drops. A later run reuses it if its type drops the same.

## Tests

The script is internal/lab/repro/scripts/clients/providers_dict_fails_its_step.py, which failed before the fix.

**The attempt to break it,** by a model that had not written it. Results with a Decimal, odd floats, a computed field, a union and None were each reused after a pause. A dict with an extra member for a dataclass fails, as it did before; one model with bytes, a set and a Decimal in an Any was parked, and I did not trace why.
