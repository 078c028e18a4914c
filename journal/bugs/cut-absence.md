# cut-absence: a deleted record got part of its version

## How it showed

A store answered a load with 404 and `{"version":123}`, with no length, and the connection ended after the `12`. The load succeeded with version 12, which the record's next write would have named.

## Cause

The sign of an absent record may rest on the status alone, so nothing looked at whether the body was whole. The version was read from it all the same.

## Fix

An absence whose body is the start of a JSON value is no answer, and the load is made again. A 404 with no length that loses all of its body is the same bytes as a bare 404, and still has no version.

## Tests

`TestAnAnswerThatIsCutAnywhereSaysNothingElse` in `internal/gateway/driver/httpdriver`.

## Cost

None.

## The attempt to break it

A tester cut the bodies of 404s at random places under load, which held.

## Who found it

A developer found it, while fixing or attacking related code.
