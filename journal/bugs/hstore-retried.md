# A put of an hstore as it was read was retried in vain

## How it showed

A tester of the connectors suspected it, and a test confirmed it. An hstore is read as a JSON object, but PostgreSQL takes only its own syntax. A workflow that wrote the object passed the check at its call, and then aborted at each commit with a retryable `XX000: Unexpected end of string`.

## Cause

Before version 16, PostgreSQL reports bad syntax in an hstore as an internal error, and the driver takes those to pass.

## Fix

That error blames the request. The put is refused at its call, for good, and the error says to write a string such as `"a=>1, b=>NULL"`.

## Tests

`TestAnHstoreThatIsWrittenAsAnObjectIsRefusedForGood`.

## Cost

None.

## The attempt to break it

An object and a malformed string were given for an hstore on PostgreSQL 15. Each was refused at once with advice, and a good string was stored.

## Who found it

A developer found it, while fixing or attacking related code.
