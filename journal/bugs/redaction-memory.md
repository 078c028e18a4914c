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

A thousand secrets that overlap were run. They took no more memory, but 23 s of the one goroutine that records all workflows' details, whose queue would have overflowed meanwhile.
The bytes that are compared are now bounded, and a run beyond that bound is withheld whole (`TestARunWhoseSecretsTakeTooLongToFindIsWithheld`).

## Who found it

A reviewer of security found it at 1ecd375.
