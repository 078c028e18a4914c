# not-seen-without-a-date: a lookup is believed on a clock that nobody vouched for

**Fixed.** Found by a model that read the manual's defaults.

A service's clock is 5 s behind, and its lookups carry no `Date`. It says "not seen" while it would still take the last send. The relay sends again, and both take effect.

**Cause.** `clock_error` was taken to be 1 s.

**Fix.** "Not seen" counts only with a `Date`, or a `clock_error` that the file states. Otherwise the relay keeps asking, says why, and parks the effect after `retry_for`.

**Test.** `TestNotSeenNeedsADateOrAStatedClockError`.
