# swapped-nulls-charge-twice: a repeated charge that spells another null is made twice

**Fixed.** Found by a model that tested the fixes of a model's repeats from outside.

## How it showed

A model billed `{cents: 500, note: null}` and then `{cents: 500, coupon: null}`, which are equal Pydantic objects. Pydantic AI and LangChain committed 1000. The Python SDK of 0.3.0 is right, so this is new since then.

## Promise

D32b, and [the contract](../../docs/contract.md#a-repeated-call): arguments are compared by value. Of the documents only protocol/sdks.md admits the exception, which [an earlier fix](second-erasure-is-taken-for-a-repeat.md) took as its cost.

## Cause

`Arguments.same` in `_agents/changes.py` is false if each call has a null that the other lacks. So the call never reaches [the one rule](../repeats-in-doubt.md).

## Fix

The exception is deleted. A null is as any other default that is spelled out: a blind write is made again, and anything else aborts.
Two other tests took equal arguments as proof: that a call which raised has since succeeded, and that a hook has run the same call again. Both now need the same spelling too, or an erased phone would excuse a failed erasure of the email.

## Cost

Two erasures by a service's PATCH abort unless their tool declares `repeat`. Nothing tells them from this charge. So the earlier bug's script now also passes on an abort that says why and has erased nothing.

## The same mistake elsewhere

The first fix covered only defaults that Python could see. A tool from the cluster's list, a `dict` argument, TypeScript and MCP compared JSON, in which a null differs from an omitted member, and so charged twice.
Each now looks for an earlier call with the null members left out, and takes only equal JSON as proof of a repeat. The cost is the same: two erasures that 0.3.0 made now abort, unless the tool declares `repeat` or only writes records.
Calls that code makes are compared as before, since code does not respell a retry.

## Tests

`test_calls_that_erase_other_members_are_no_repeats` in sdk/python/tests/test_agent_values.py, which asserted the exception and now asserts the abort, and `test_a_tool_that_declares_repeat_erases_each_member`.
`test_a_charge_of_the_catalog_that_spells_other_nulls_is_not_made_twice` there, "a charge that spells other nulls is not made twice" in sdk/typescript/test/repeats.test.ts, and `aChargeWithOtherNullsIsNotMadeTwice` in internal/tools/mcpserver.
The script is internal/lab/repro/scripts/clients/swapped_nulls_charge_twice.py.

## The attempt to break it

By a model that had not written it. Tried pairs of calls with long decimals, other scales, secrets, excluded fields, sets and serializers in the three Python adapters. A serializer that masks a field makes two different payments one: [masked-argument-drops-a-payment](masked-argument-drops-a-payment.md).

**Another attempt to break it,** by a model that had not written it. A repeat that spelled out a null default was made once in all three Python adapters, as at e5696c85. TypeScript and MCP were only read.
