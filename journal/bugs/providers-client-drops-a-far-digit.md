# providers-client-drops-a-far-digit: a long number became a short float before Sluice saw it

**Fixed.** Found by the model that fixed [providers-client-rounds-an-amount](providers-client-rounds-an-amount.md).

**How it showed.** A model wrote 1.0000000000000000001, its provider's client handed over the float 1.0, and a `Decimal` got that.

**Cause.** Only a float of over 15 digits was refused. But up to a fifth of long numbers become a float that prints in fewer.

**Fix.** Any float that has become a `Decimal` is refused if its text was not kept, and the model is told to write a string. The rule of 15 digits is deleted.
Floats are counted before and after validation. To look only for an equal `Decimal` would refuse `amount="0.5", share=0.5` for ever.

**Cost.** Through such a client, each amount that is written as a fraction takes another turn. A schema that offers only a string would save that, and is not built: each framework makes its own schemas.

**What remains.** A client that parses the arguments and writes them as text again hides its rounding, and the Vercel AI SDK always hands over text. Nor is a float refused for a tool with no `Decimal`, which may not take a string. Both are among [the conditions](../../docs/conditions.md).

**Test.** `test_a_model_whose_client_keeps_no_text_is_asked_for_an_amount_as_a_string` in sdk/python/tests/test_agent_values.py.
