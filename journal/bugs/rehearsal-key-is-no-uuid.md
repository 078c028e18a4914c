# rehearsal-key-is-no-uuid: a store rejects a rehearsal's key

**Fixed.**

## Who found it, and how it showed

A model that tested the connectors from outside. A store that keeps its verdicts under UUIDs got `rehearsal-CEKV...`, so the call always failed.

## Cause

The driver made that key itself. Decisions also ignored `key_format = "quoted"`.

## Fix

`driver.SpellKey` spells every key, and one function makes its header.

## Tests

`TestARehearsalsKeyHasItsServicesFormat`.
