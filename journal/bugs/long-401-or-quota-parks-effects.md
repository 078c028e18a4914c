# long-401-or-quota-parks-effects: an effect that is turned away for a key's lifetime is parked

**Open.**

## Who found it, and how it showed

A model that read the journal. An effect gets only 401s or 429s until `key_lifetime` ends, and is parked in doubt though it was never made.

## Cause

A key's lifetime runs from its first request that left.

## What was tried

Nothing was built. The answers are the same as in [proxy-429-pays-twice](proxy-429-pays-twice.md), where the first request took effect. Once the service has forgotten the key, a resend would double the effect in that history, and no rule can tell the two apart. Parking loses nothing.

## Tests

`TestAnEffectThatIsTurnedAwayForItsKeysLifetimeIsStillMade` is expected to fail.
