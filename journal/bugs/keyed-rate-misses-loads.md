# keyed-rate-misses-loads: loads do not count against their key's rate

**Fixed.**

## Who found it, and how it showed

A model that checked the clients' record against the promises. One account got 52 requests in 5 s, at 5 a second.

## Cause

A load had no arguments to take a key from.

## Fix

It takes those of the call that needs it. Writes to records serve many calls, and still share the rate of calls with no key.

## Tests

`TestALoadCountsAgainstTheKeyOfItsCall`.
