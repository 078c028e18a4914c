# read-tools-deposit-is-made-twice: a repeated deposit is made twice if it reads its balance with a tool

**Fixed.** Found by a model that tested the fixes of a model's repeats from outside.

## How it showed

A function read a balance with a configured read tool, and set the record to that plus an amount. A model called it with 500, 20 and 500. All four adapters committed 1020. With the collection's own `get` the workflow aborts.

## Promise

D32b, and [the SDKs' rules](../../docs/protocol/sdks.md#repeats): only a function that read none of the records that it wrote runs again. The Python SDK of 0.3.0 has it too.

## Cause

`Effects.is_idempotent` (`_agents/effects.py`) and `isIdempotent` (`agents/repeats.ts`) count only reads through a collection's methods, and only calls that change something. So the deposit passes for a blind write. A call that is made again is not in `skipped`, so the gateway does not judge it.

## Fix

A call of any tool that can use a collection, a statement included, counts as a read of all its records. The tester proposed to count every tool. But a tool that cannot see the first run's write cannot add to it, so a function that copies a service's price into a record still runs again.

## Cost

The SDKs do not know a tool's key. A function that reads one record with a tool, and writes another of that collection, now aborts where it ran again.

## Tests

The rows with `top_up` and `copy` in sdk/scenarios/testdata/repeats.json, which all four adapters play.
The script is internal/lab/repro/scripts/clients/read_tools_deposit_is_made_twice.py.

## The attempt to break it

By a model that had not written it. Had the deposit read its balance from the agent's state instead of a tool. It is made twice: [deposit-through-the-state-is-made-twice](deposit-through-the-state-is-made-twice.md).
