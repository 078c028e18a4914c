# new-version-parks-an-old-stage: a function's new version parks the stage that refunds

**Open.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A function's version is raised, as the guide advises. In an older stage, `tx.woke.refused(book)` then raises, so it is parked with no refund.

**Cause.** `sluice/_runs/woke.py` compares versioned names.

**A fix to try.** Match any version.

**Test.** The slow story `slow/clients/new_version_parks_an_old_stage.py`.
