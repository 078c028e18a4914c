# providers-client-rounds-an-amount: a long number is rounded before Sluice sees it

**Fixed,** wherever the float shows it. It is what remained of [agent-rounds-a-models-amount](agent-rounds-a-models-amount.md), which a model found that tested the clients from outside.

**How it showed.** A provider's client hands over a call's arguments as an object. A `Decimal` got 1.1234567890123457 for 1.123456789012345678.

**Cause.** The adapters took the float for what the model had written.

**Fix.** Only the model still knows the digits. If no text was kept, and a float of over 15 digits has become a `Decimal`, the call is refused before it runs, and the model is told to write the number as a string.
LangChain's adapter now also keeps the text of such a float, so that it is not refused where the text is known.

**Cost.** One more turn for such a call, even if the model had written just those 16 or 17 digits.

**What remains.** [providers-client-drops-a-far-digit](providers-client-drops-a-far-digit.md).

**Tests.** `test_a_model_whose_client_keeps_no_text_is_asked_for_a_long_amount_as_a_string` in sdk/python/tests/test_agent_values.py, and the script `clients/providers_client_rounds_an_amount.py`.
The script's model now writes a string when it is told to. Before, it made its one call and ignored the answer, so that no adapter could have passed. It still demands every digit.

**The attempt to break it,** by a model that had not written it. Amounts of 17 digits through OpenAI's client, alone and in parallel calls, were not refused and kept their digits in all three Python adapters.
