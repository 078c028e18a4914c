# closed-cluster-stops-its-workers: no worker with a workflow could start before `sluice open`

**Fixed.** Found by a model that restored a backup of 0.4.0.

**How it showed.** Such a worker ended after 15 s, since its workflows "were not offered". But the runbook resends what was owed before the cluster is opened, and that needs the worker's functions.

**Cause.** A closed cluster refused every `Take`, and a worker starts with one for no slots.

**Fix.** Only a `Take` with slots is refused, and the worker repeats that.

**Test.** `TestARestoredClusterTakesNoWorkUntilItIsOpened`.
