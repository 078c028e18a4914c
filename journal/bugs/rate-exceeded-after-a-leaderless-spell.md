# rate-exceeded-after-a-leaderless-spell: old permits are used all at once

**Fixed.**

## Who found it, and how it showed

A model that tested the connectors from outside. With `rate = 10`, 60 requests left in one second after 6 s with no leader.

## Cause

A permit's age was checked before its send was logged.

## Fix

A send that was logged too slowly is marked as harmless, and takes a new permit.

## Tests

`TestNoRequestLeavesOnAPermitFromBeforeALeaderlessSpell`.

## What it cost

A permit is wasted whenever logging takes over 250 ms.
