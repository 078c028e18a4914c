# tiny-decimals-and-thresholds: a small decimal is sent with an exponent

**Open.** Found at 0693ddee by a model that played situations from other projects' public bug reports.

**How it showed.** Python passes a `numeric(20,8)` on unchanged. 0.00000050 reaches the service's form as `5.0E-7`, and 0.00000000 as `0E-8`. The values are equal, but a service that takes only plain decimals refuses them after the commit. Both payouts are parked.

**Cause.** `encode` in sdk/python/src/sluice/_values/json.py uses `str` for a `Decimal`.

**Test.** The slow story `slow/field/tiny_decimals_and_thresholds.py`.
