# providers-client-drops-a-far-digit: a long number becomes a short float before Sluice sees it

**Open.** Found by the model that fixed [providers-client-rounds-an-amount](providers-client-rounds-an-amount.md).

**How it shows.** A model writes 1.0000000000000000001, its provider's client hands over the float 1.0, and a `Decimal` gets that. The error is at most one part in 10^15.
By the spacing of floats, up to a fifth of long numbers become a float that prints in 15 digits or fewer.

**Why no adapter can tell.** The client makes the same object of a model that writes 1.0, and keeps no text. Nothing comes later that waiting could bring.
To refuse every float for a `Decimal` would catch both. But each payment of 19.99 through such a client would then take another turn, and would never be made by a scripted model, which 0.3.0 allows.

A client that parses the arguments and then writes them as text again hides its rounding altogether. Nor is a float refused that goes to a tool with no `Decimal`, such as one from the cluster's list, which may not take a string.

**Test.** The script `clients/providers_client_drops_a_far_digit.py`, which CI expects to fail.
