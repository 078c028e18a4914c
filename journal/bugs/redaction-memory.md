# redaction-memory

## How it showed

With `redact` set, 2 kB of arguments made a gateway use more than 2 GiB.

## Cause

Each secret was replaced in the text that the last one had left. Secrets that match within `(redacted)` multiplied it.
There was a second way: JSON within strings of JSON was encoded again at each level, which doubles its escapes.

## Fix

All secrets and patterns are looked for in the original text, and matches that overlap are hidden as one. The number of secrets, their bytes and the levels of strings are bounded. A detail beyond a bound is withheld whole.

## Tests

`TestHostileArgumentsDoNotMakeRedactionExhaustMemory`, `TestSecretsAreFoundOnlyInTheOriginalText` and `TestASecretOfAValueThatIsLeftOutIsHidden`.

## Cost

A run with over 4,096 secrets shows no values.

## The attempt to break it

The fix was read, and its tests were run. Thousands of secrets that overlap can still take seconds of the goroutine that records details, but no more memory, and no workflow waits for it.
