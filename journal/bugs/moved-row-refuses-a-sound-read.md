# moved-row-refuses-a-sound-read: a read is refused because a write has moved a row

**Fixed.** Found by a model that was asked to break an earlier fix.

A workflow debited Ann, and then read names with `array_agg`, `LIMIT 1` or tied keys. Its commit was refused for good. 0.3.0 committed it.

**Cause.** A SQL read is made again after the workflow's writes. An update moves its row in the heap, so the order differed.

**Fix.** If the results differ, PostgreSQL is asked for the read's plan. The first result stands if the writes were updates with no trigger, rule or cascade, and the plan uses none of their columns.
The read's text would not do, since it may have a view or a `*`.

**Test.** `TestAReadStandsIfTheWritesBeforeItHaveOnlyMovedItsRows`, which also has eleven reads that must stay refused.

**Cost.** Nothing while the results agree. After any other write, or with a function of the user's, an unordered read can still be refused. The error names `ORDER BY` as the cure.

**The attempt to break it,** by a model that had not written it. Broken: reads with LATERAL (VALUES), a lateral LIMIT, or an unquoted non-ASCII column missed their workflow's write and committed. A plain read and a UNION were refused.
