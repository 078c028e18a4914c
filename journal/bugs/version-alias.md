# version-alias

## How it showed

A token with `--offers 'charge-*'` declared a function named `charge-v2`. It was given, and answered, 19 of 40 committed calls of version 2 of another token's `charge`.

## Cause

Both declarations make one tool, but the token was asked only about the name as it was written.

## Fix

A token must also be allowed to offer the function of which the tool's name is a version.

## Tests

`TestHostileATokenIsNotGivenTheCallsOfAFunctionThatItMayNotOffer` and `TestATokenDeclaresOnlyWhatIsItsOwn`.

## Cost

A token that offers a function named like a version needs the bare name in its offers too. The error says so.

## The attempt to break it

Names such as `charge-v2` at version 3, and `charge-v02`, were traced by reading, and none makes the tool of a function that the token may not offer.
`TestATokenDeclaresOnlyWhatIsItsOwn` was seen to fail without the check.
Every pair of twelve such names at five versions was run later, and no two tokens with different offers could declare the same tool.

## Who found it

A reviewer of security found it at 1ecd375.
