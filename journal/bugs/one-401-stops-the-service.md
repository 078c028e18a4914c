# one-401-stops-the-service: one endpoint takes the token from all others

**Fixed.**

## Who found it, and how it showed

A model that held Sluice's assumptions against other projects' documents. Ten effects always got a 401. After 70 s the service's other tools failed unsent.

## Cause

A 401 discarded the token, and renewals were up to a minute apart.

## Fix

A rejected token stays in use while its renewal is put off. If the renewal had failed, nothing was sent, so that no key would start to age. [That was a mistake](one-401-spends-the-token-quota.md).

## Tests

`TestOneEndpointsRejectionsLeaveTheOthersAToken`.

## What it cost

A service that rejects every token gets requests, as it does with a fixed token.

**The attempt to break it,** by a model that had not written it. One endpoint always answered 401, and the provider had a quota of tokens. The other tool stopped: one-401-spends-the-token-quota.
