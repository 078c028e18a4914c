# wide-claims-exceed-their-tenth: quick repairs that claim a table one after another can hold up its writers all of the time, though each writer only briefly

**Open.** Found by a model that read the documents.

Fifty reports are repaired in turn, each for 200 ms. A writer waits during every one of them. [Trials](../reports.md) also saw writers wait for over a tenth of the time beside slow reports, which the test does not cover.

**Cause.** Only the time within a slow run's turn earns a rest.

No fix was built. Charging quick claims too was the earlier rule. It was dropped because a fault that prolonged them then made a search rest for minutes.

**Test.** `TestQuickReportsHoldUpWritersForATenthOfTheTimeAtMost` is expected to fail.
