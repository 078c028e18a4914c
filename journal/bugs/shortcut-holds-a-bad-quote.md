# shortcut-holds-a-bad-quote: an SDK answered "held" to a quote that the gateway fails

**Fixed.** Found by a model that reviewed 0693ddee.

**How it showed.** A mail quoted a misspelt member. The SDK answered the call itself, so the failure came only in a repair at the commit.

**Cause.** A shortcut checked that a placeholder named an earlier held call. Only a gateway knows which parts that call's result is sure to have.

**Fix.** All three SDKs ask about every call that has a placeholder. Their own checks of placeholders are deleted.

**Test.** `TestAQuoteIsAskedSinceTheResultMayLackItsPart`, `test_a_quote_takes_no_shortcut`, and the scenario `callsThatMayFailAreAsked`, which every SDK plays.

**Cost.** One round trip to the gateway for each call that quotes, which was not measured. A welcome that lists each tool's sure parts would win it back.
