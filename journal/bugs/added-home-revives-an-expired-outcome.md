# added-home-revives-an-expired-outcome: the first `homes add` brought an expired outcome back

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** An id was forgotten, and submitted again with a delay. A home was added while an unrelated effect was parked. The old outcome returned, and the submission ended without running.

**Cause.** A commit is kept while it is owed an effect. With a home, the built-in home went from an exact test to one by spans of a million ids, because a deferred write may move to that home.

**Fix.** Such a write leaves a proxy, and the test stays exact. Using the coarse test always was rejected: one parked effect would keep every outcome near it, and the switch itself would bring outcomes back.

**Test.** `TestAFirstHomeBringsNoOutcomeBack`, and `TestACommitIsRememberedWhileAFirstHomeOwesItsDeferredWrite` for what the coarse test was there for.

**The attempt to break it,** by a model that had not written it. Only read the change and reran its script, which passes.
