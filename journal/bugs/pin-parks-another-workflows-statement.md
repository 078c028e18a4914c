# pin-parks-another-workflows-statement: a pin parks another workflow's statement

**Fixed.** Found by a model that checked the cluster against its clients' record.

**How it showed.** A committed `DELETE` met a promise's pin, and was parked with its mail, though the pin went a moment later.

**Cause.** Only the lane knew that a pin means wait.

**Fix.** `causeOf` sorts errors for every path, and knows Sluice's own constraints. The statement is sent again, and its wait does not count against `retry_for`. See [what a promise rests on](../kept-promises.md).

**Test.** `TestSluicesOwnConstraintsMeanWait`.

**Cost.** None.
