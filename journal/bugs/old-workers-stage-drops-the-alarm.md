# old-workers-stage-drops-the-alarm: a stage on a worker of 0.3.0 commits without reading its refusal

**Fixed.** It is what remained of [old-worker-refunds-twice](old-worker-refunds-twice.md), which a model found that was asked to break the fixes of ids and stages.

**How it showed.** A booking was refused and given up. Its stage only archived, and committed, as it did under 0.3.0. Nothing was parked.

**Cause.** That SDK sends the same commit whether or not its stage has read of the refusal. So no gateway can tell a sound stage from this one.

**What was tried.** To park all such stages made an operator refund twice, and was undone. To keep just those stages for a newer worker would have kept all the other translations for old workers too.

**Fix.** A gateway refuses every request of a worker whose heartbeats give a level below 5, and says to upgrade its SDK. Its heartbeats are answered, since an SDK takes a refused one for a dead gateway, and shows nobody the reason. The stage waits for a newer worker.

**Test.** `TestAWorkerOfAnOlderSDKIsRefusedByName`.
