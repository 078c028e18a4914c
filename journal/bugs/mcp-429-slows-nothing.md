# mcp-429-slows-nothing: handshakes use up an MCP server's rate

**Fixed.**

## Who found it, and how it showed

A model that tested the connectors from outside. Few of 40 effects arrived in 100 s, amid over 1,000 429s.

## Cause

A 429 ended its session, and one in a handshake was a plain failure.

## Fix

One function reads the answer to a handshake, a ping, a listing and a call. No 429 ends a session. The 40 effects now take 22 s, with seven 429s.

## Tests

`TestAnMCPSessionOutlivesA429`, and "throttling is heard at the first step" in the conformance suite.

**The attempt to break it,** by a model that had not written it. A server without sessions throttled the second of any two close requests. No effect arrived: mcp-handshake-starves-its-call.
