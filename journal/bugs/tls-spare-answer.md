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

It was read, and not run with new cases. A whole spare record is seen, and any other outcome of the look drops the connection. The original case is unchanged.
