# new-url-does-not-wake-owed-effects: an old host's Retry-After outlives it

**Fixed,** at level 5.

## Who found it, and how it showed

A model that tested the connectors from outside. Mails stayed postponed for an hour, though their service had a healthy `url`.

## Cause

The outbox kept its times across a change of the configuration.

## Fix

A change of a service's table makes its postponed effects due. The script still failed with only that: a woken effect can reach a gateway before the change does. So a relay says which definition it knew, and an outdated one's pause is cut to 2 s.

## Tests

`TestANewDefinitionOfAServiceEndsItsEffectsPauses`.

## What it cost

Any change to the table brings an early retry of each postponed effect.

**The attempt to break it,** by a model that had not written it. The old host asked for an hour's pause with a 503, and with a 429. The mails went to the new url at once after the 503, and after a minute after the 429.
