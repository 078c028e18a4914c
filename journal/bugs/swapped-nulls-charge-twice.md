# swapped-nulls-charge-twice: a repeated charge that spells another null is made twice

**Open.** Found by a model that tested the fixes of a model's repeats from outside.

## How it showed

A model billed `{cents: 500, note: null}` and then `{cents: 500, coupon: null}`, which are equal Pydantic objects. Pydantic AI and LangChain committed 1000. The Python SDK of 0.3.0 is right, so this is new since then.

## Promise

D32b, and [the contract](../../docs/contract.md#a-repeated-call): arguments are compared by value. Of the documents only protocol/sdks.md admits the exception, which [an earlier fix](second-erasure-is-taken-for-a-repeat.md) took as its cost.

## Cause

`Arguments.same` in `_agents/changes.py` is false if each call has a null that the other lacks. So the call never reaches [the one rule](../repeats-in-doubt.md).

## Proposed rule

Treat a null as any other default that is spelled out: a blind write is made again, and anything else aborts. Two erasures by a service's PATCH then abort unless their tool declares `repeat`.

The script is internal/lab/repro/scripts/clients/swapped_nulls_charge_twice.py.
