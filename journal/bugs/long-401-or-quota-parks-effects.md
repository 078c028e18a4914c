# long-401-or-quota-parks-effects: an effect that is turned away for a key's lifetime is parked

**Narrowed to [what no runtime can prevent](../../docs/conditions.md#what-no-answer-shows).** Found by a model that read the journal.

An effect gets only 401s or 429s until `key_lifetime` ends, and is parked in doubt though it was never made. Under a spent quota, each new effect was sent in its turn, and so met the same end.

**Cause.** A key's lifetime runs from its first request that left, since [a proxy may have sent that twice](proxy-429-pays-twice.md).

**Fix.** In [a shutout](../unproven-answers.md#a-long-run-of-401s-or-429s), unsent effects wait, and the service gets no new commits. Those that had left by then, and the probes, are still parked.

**Test.** `TestAShutoutAgesOnlyItsProbesKeysAndRefusesCommits`, `TestEffectsThatAreBadByThemselvesDoNotShutOutSoundOnesForLong`, `TestAShutoutRefusesCommitsAndSparesTheEffectsThatWait` and `TestAnEffectThatIsTurnedAwayForItsKeysLifetimeIsParkedInDoubt`.
