# small-losses-in-requests: a parameter with a semicolon, and a line break

**Fixed.**

## Who found it, and how it showed

A model that tested the connectors from outside. A `url` with `?sig=a;b` lost that parameter, and the text `a\ré\nb` lost its line feed in a mail.

## Cause

Go's query parser drops such a parameter. Its quoted-printable writer remembers a CR across encoded bytes.

## Fix

The semicolon is escaped, and line breaks become LF first. Two other reports were mistakes of the manual. A `Message-ID` holds the effect's key. A missing argument in a list is `null`, since leaving it out would move positional parameters.

## Tests

`TestAServicesOwnQueryKeepsAParameterWithASemicolon` and `TestAMailKeepsEveryLineBreak`.

**The attempt to break it,** by a model that had not written it. A url with a semicolon kept it beside an argument with ampersands and semicolons. A mail with leading dots, bare CRs and accents kept its lines.
