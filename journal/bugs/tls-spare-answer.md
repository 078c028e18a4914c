# tls-spare-answer: a spare answer was taken for the next request's

## How it showed

A faulty service answered one request twice over TLS, and the load of `b` got the value of `a`.

## Cause

Before reusing a connection the driver looked at its own buffer and at the socket, but not at what TLS had buffered between them.

## Fix

It also reads from the TLS connection with a deadline that has passed, and drops the connection unless that times out with no byte. A spare answer that arrives only after
the next request has left cannot be told from that request's own, in any client of HTTP/1.1.

## Tests

`TestMisreadAnswerOfAnotherRequestOverTLS` in `internal/gateway/driver/httpdriver`.

## Cost

One more read, with no system call, for each request over TLS.

## The attempt to break it

It was broken, and that was run. If only a part of the spare answer's record came with the real answer, TLS kept that part to itself, and the load of `b` again got the value of `a`.
The driver now follows the bounds of the records under TLS, and drops a connection that has stopped within one (`TestAPartOfASpareAnswerOverTLSEndsItsConnection`). The original case is unchanged.
Whole spare answers of ten sizes, in the same record and in the next, and interim responses before the answer, were run too and found nothing (`framing_test.go`).

A tester made 1,500 reads with partial spare records, over TLS 1.2 and 1.3, and all held.

## Who found it

A reviewer of the transport and the runtime's plumbing found it at 1ecd375.
