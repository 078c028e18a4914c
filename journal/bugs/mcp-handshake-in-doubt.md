# An MCP call whose TLS handshake failed was parked in doubt

## How it showed

A tester of the connectors found it, with real processes. A load balancer accepted and closed connections for a second. Calls that the server never saw were parked.

## Cause

The fix of [unsent-mcp-call-in-doubt](unsent-mcp-call-in-doubt.md) counted only a failed dial as unsent.

## Fix

Every failure before the request has a connection counts as unsent.

## Tests

`TestACallWhoseHandshakeFailsHasNotBeenSent`.

## Cost

None.

## The attempt to break it

The finder's script passed, with three outages of the TLS handshake, and nothing was parked. No other attack was run, nor one with homes or old nodes.
