# providers-client-rounds-an-amount: a long number is rounded before Sluice sees it

**Open.** It is what remains of [agent-rounds-a-models-amount](agent-rounds-a-models-amount.md), which a model found that tested the clients from outside.

**How it shows.** A provider's client hands over a call's arguments as an object. A `Decimal` gets 1.1234567890123457 for 1.123456789012345678.

**Why no adapter can mend it.** The client makes one float of 1.0000000000000000001 and of 1.0, and keeps no text. To refuse floats of 16 digits or more would catch the script's case, but not that one.
To refuse every float for a `Decimal` would catch all, and would fail each sound payment of 19.99 through such a client. Neither was built.

**Test.** The script `clients/providers_client_rounds_an_amount.py`, which CI expects to fail.
