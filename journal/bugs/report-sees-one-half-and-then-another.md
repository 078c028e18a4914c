# report-sees-one-half-and-then-another: a SQL read could be confirmed on half of a promise

**Fixed.** Found by reading, while looking at how reports starve.

A report read the postings of one booking without its revenue. That booking was then applied, so the report's lane found no marker. Another booking's postings committed before the read was repeated. If the amounts were equal, the wrong sum was confirmed.

**Cause.** The lane looked for a marker only before its transaction. The second half could come from the report's own batch, a follower or another lane.

**Fix.** A lane that ends a half also changes a row of its own. A reader's transaction compares those rows, and looks for a marker, after its reads. A reader is busy if its own batch makes a half. See [late writes first](../late-writes-first.md#reports).

**Test.** `TestReportsBesideHalves`.
