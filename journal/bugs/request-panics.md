# request-panics: any panic in a request ended the process, or was ignored

## How it showed

It was found by reading, and no request is known that causes a panic. Over gRPC any panic would have ended the process, even one in a library that reads a worker's schema.
Over HTTP, and on the goroutine that reads a stream, `net/http` would have recovered from any panic, even with an attempt half changed.

## Cause

Nothing had decided where it is safe to go on.

## Fix

A gateway answers with an error, and logs the stack, where nothing can be half changed: while it decodes a unary request, while it reads declarations, a configuration or a call's arguments, and in the methods that only read.
Anywhere else the process ends, now also over HTTP. An attempt that went on could commit a wrong answer, and a reversible call that nobody saw through would hold its resources for as long as its gateway lived.
A replica's apply thread never recovers.

## Tests

`TestAPanicIsSurvivedOnlyWhereNothingIsHalfChanged` and `TestAPanicWhileArgumentsAreReadFailsOnlyThatCall`. The fuzzers of package `catalog` run without the recovery, and `TestWildWorkers` fails if a request reports one.
`TestOddRequests` is new. It sends every method and every request of a stream, over HTTP and gRPC and with valid tokens, with odd values, schemas and configurations. It found no panic in over 100,000 requests.

## Cost

None is known.

## The attempt to break it

A tester sent 140 odd requests for the history, and nothing crashed.

## Who found it

A developer found it, while fixing or attacking related code.
