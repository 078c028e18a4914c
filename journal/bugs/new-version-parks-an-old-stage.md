# new-version-parks-an-old-stage: a function's new version parks the stage that refunds

**Fixed.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A function's version is raised, as the guide advises. In an older stage, `tx.woke.refused(book)` then raises, so it is parked with no refund.

**Cause.** `sluice/_runs/woke.py` compares versioned names.

**Fix.** In all three SDKs a stage takes the calls of another version if it has none of the one that it names. Go's `Answer` then refuses an answer that lacks a member of its type.

**Test.** `test_a_stage_knows_another_version_of_a_function` in `sdk/python/tests/test_stages.py`, its twin in `woke.test.ts`, and `TestAStageTakesTheAnswerOfAnotherVersionOnlyIfThatFits` in `client`. The slow story is `slow/clients/new_version_parks_an_old_stage.py`.

**Cost.** None.
