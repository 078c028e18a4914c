# tiny-decimals-and-thresholds: a small decimal was sent with an exponent

**Fixed.** Found by a model that played situations from other projects' public bug reports.

**How it showed.** Python passed a `numeric(20,8)` on unchanged. 0.00000050 reached a service's form as `5.0E-7`, and 0.00000000 as `0E-8`. The service refused both after the commit.

**Cause.** `encode` used `str` for a `Decimal`. A float under 0.000001 had the same fault in every SDK, and so had a model's number.

**Fix.** Python writes a `Decimal` in full. A gateway writes every number of a call's arguments with no exponent, in a body, a form and a mail, and so a quoted number in a text. It moves a point by at most 64 places.

Respelling the arguments when the call is bound would have covered records and SQL too. But calls are known by their arguments, so two releases would have disagreed in an upgrade.

**Test.** `TestPlainKeepsTheDigitsAndDropsTheExponent`, `test_a_decimal_is_sent_with_no_exponent` in `sdk/python/tests/test_exact_values.py`, and the slow story `slow/field/tiny_decimals_and_thresholds.py`.

The first form of this made an integer of the float 1e16, which TypeScript then took for a `bigint`. [An older bug's script](typescript-update-makes-a-record-unreadable.md) showed that, so a number of over 15 digits now keeps a point.

**Cost.** One pass over each value that a template copies, which was not measured. A request with an exponent that an old gateway sends and a new one resends has the same key and value, in two spellings.
