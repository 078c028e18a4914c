# Requests that an HTTP/2 server had not processed were parked in doubt

## How it showed

A tester of the connectors found it, with real processes. A healthy server retired its connections with GOAWAY, as proxies do. Of 300 committed effects without keys, 62 were parked, though the server had said that it never took them.

## Cause

The driver took every error after a connection was made for a lost answer.

## Fix

A request counts as unsent if a GOAWAY names an earlier stream as the last, or if its stream is refused. Go tells of these only in an error's text. If that text changes, such requests are in doubt again, and the test fails.

## Tests

`TestOnlyARequestThatAnHTTP2ServerDidNotProcessCountsAsUnsent`.

## Cost

None.

## The attempt to break it

The finder's script passed against a real HTTP/2 server that retires its connections, and nothing was parked. The change was read, but no other attack was run, nor one with homes or old nodes.
