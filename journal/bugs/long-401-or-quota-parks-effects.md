# long-401-or-quota-parks-effects: an effect that is turned away for a key's lifetime is parked

**Open, and narrowed.** Found by a model that read the journal.

An effect gets only 401s or 429s until `key_lifetime` ends, and is parked in doubt though it was never made.

**Cause.** A key's lifetime ran from its first request that left.

**What is mended.** A 401 proves that nothing was done if its tool's requests were already drawing 401s when it left: see `relay/lockout.go`. Such a request counts as unsent, so its key does not age.
When credentials are revoked for days, only the effects that a gateway sent before its first 401 came back are parked. All later ones are made once the credentials are mended.

**Why the rest stays parked.** In one history no request was admitted. In another, [a proxy sent the first one twice](proxy-429-pays-twice.md), and passed on the second copy's answer: a 429 because the first copy took the last of the quota, or a 401 because the credentials ended just then.
Sluice gets the same bytes. Once the service has forgotten the key, a resend is needed in the first history and pays twice in the second. Waiting shows nothing, and the workflow has committed, so nothing can be refused. Parking loses nothing.
Earlier 429s prove nothing, since a quota that is refilled admits one copy and not the next.

**Cost.** An effect could be made twice if credentials that were being rejected admit just one of a proxy's two copies, and are then rejected for another whole `key_lifetime`.
A tool with a lookup gains nothing, since each of its sends is looked up.

**Test.** `TestAKeyDoesNotAgeOn401sThatBeganBeforeItsFirstRequest`. `TestAnEffectThatIsTurnedAwayForItsKeysLifetimeIsStillMade` is expected to fail.
