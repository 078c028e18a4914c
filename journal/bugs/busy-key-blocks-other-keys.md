# busy-key-blocks-other-keys: one key's reversible calls fill a service's slots

**Open.**

## Who found it, and how it showed

A model that tested the connectors from outside. With `concurrency = 16` and 60 calls for one carrier, a call for an idle carrier waited for 42 s.

## Cause

A call gets its slot before its permit.

## What was tried

Nothing was built. A relay could hand the call back while it waits, but a call that is taken again passes the check of `concurrency`, so many busy keys would exceed that. The log needs the rate key of a call, so that it can queue the call for its key before it gives a slot.

## Tests

The script `busy_key_blocks_other_keys.py`.
