# agent-rounds-a-models-amount: a tool is given a rounded amount

**Fixed.** Found by a model that tested the clients from outside.

## How it showed

A model asked to pay 1.123456789012345678 to a tool that takes a `Decimal`. All three Python adapters paid 1.1234567890123457.

## Cause

The frameworks parse arguments into floats before they validate them.

## Fix

The adapters parse the model's text exactly, and put back each number that became a float. Pydantic AI has a hook for that, and for the Agents SDK the argument is validated again.
LangChain discards the text, so the adapter keeps it in the response's metadata, where a repair finds it too.

## Rejected

- To refuse the call. A model that writes a third as twenty digits, for a `float`, has made no mistake.
- To put `Decimal`s in LangChain's message. Its next request could not be serialized.

## Cost

A provider's client that parses the arguments itself never shows Sluice the digits. That case remains, and the guide says to take a string there.

## Tests

The first two tests of sdk/python/tests/test_agent_values.py, with and without streams. They failed before the fix.

**The attempt to break it,** by a model that had not written it. Long numbers reach Decimals, nested models and ints exactly. Tools with Any or a strict model now fail on such a number.
