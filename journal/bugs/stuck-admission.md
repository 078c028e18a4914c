# stuck-admission

## How it showed

A gateway with 128 attempts that waited for people, and little traffic, had a few slow seconds. From then on it refused every new workflow.

## Cause

The rate of admissions is a multiple of its own average. From an average near 0 no whole permit ever accrued, so the average only fell.

## Fix

The estimate of the capacity is at least one Begin a second. From there the rate rises as it does after any overload.

## Tests

`TestStuckLimitEndsWithItsCause` and `TestStuckAdmission`.

## Cost

None.

## The attempt to break it

The controller was run through 150 random histories, with 128 to 50,000 lasting attempts and delays of 0.1 to 60 s. Ten minutes after each, it refused nobody.
`stuck_admission.py` now stops at its first admitted workflow. It always failed only if none was admitted in 90 s, so it is as strict as it was.

## Who found it

A reviewer of the transport and the runtime's plumbing found it at 1ecd375.
