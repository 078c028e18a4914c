# agent-sends-null-for-an-omitted-argument: a PATCH erases what the model never mentioned

**Fixed.** Found by a model that tested the clients from outside.

## How it showed

A model gave `change_customer` only an email. Through all three Python adapters the service also got `"phone": null`.

## Cause

The frameworks fill in defaults, and the adapters passed those on as given.

## Fix

An adapter takes out each default of `None` that the model has not written. The Agents SDK's strict schema requires every argument, so a real model writes `null` for one that it means to omit. In strict mode such a `null` counts as omitted, in a nested model too.

## Cost

With the Agents SDK, a model can send a null for such a parameter only with `strict_mode=False`.

## Tests

`test_a_null_is_sent_only_if_the_model_chose_it` in sdk/python/tests/test_agent_values.py, which failed in each adapter.

**The attempt to break it,** by a model that had not written it. Omitted fields stay omitted, in nested models too. But a call that erases the phone is dropped as a repeat of one that erased the email.
