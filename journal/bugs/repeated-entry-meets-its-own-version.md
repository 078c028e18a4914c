# repeated-entry-meets-its-own-version: a lone workflow that gave up ended with `OVERLOADED`

## How it showed

An account had 90, and a ceiling of 100. A workflow caught the refusals of credits of 20, 30 and 40, made a debit of 5, and raised its own error. Nobody else was at work.
It ended with `OVERLOADED`, because its reason "could not be validated". That took a ledger whose refusals carry the account's version, as the manual recommends. No money was lost.
Of 600 random lone declines, three ended so, and one was still being repaired after six runs.

## Who found it

A tester of the fix for [decline-repaired-for-its-gateways-words](decline-repaired-for-its-gateways-words.md), which caused it.

## Cause

That fix sent the repeat of every refused entry to its service. To repeat one, the check of a decline undoes the run's later entries on the account.
That raises the version, which is in the refusal's words, so the refusal never came twice alike. Before, the gateway had refused the entry from the balance, in words that do not vary.

## Fix

That fix was undone. A narrower one was tried first, and [its entry](decline-repaired-for-its-gateways-words.md#what-was-tried) says why that was not kept.

## Test

`TestADeclineEndsThoughItsCheckRaisesTheVersionInItsRefusals` in `internal/gateway`. Without the fix it ends with `OVERLOADED`. The tester's three cases and all 600 random declines end with their own error again.

## Cost

[decline-repaired-for-its-gateways-words](decline-repaired-for-its-gateways-words.md) is open again.
