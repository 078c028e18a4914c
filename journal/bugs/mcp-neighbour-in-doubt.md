# One MCP call's failure put all the others in doubt

## How it showed

A tester of the connectors found it, with real processes. One workflow's read got a 403, or an answer that was cut short. Five committed calls that were in flight to the same server were parked, though the server answered them.

## Cause

All calls shared one session, and the MCP library ends a session when one of its requests fails in such a way.

## Fix

Over HTTP each call in flight has a session of its own. A session whose call got no reply is closed, and up to 64 others are kept for later calls.

## Tests

`TestOneMCPCallsFailureCostsNoOtherCallItsAnswer`.

## Cost

A server sees as many sessions as calls in flight, and a call that finds none free waits for a new one's handshake. A server must not keep in a session what a later call needs, which several gateways ruled out before.

## The attempt to break it

The finder's script passed. A burst of 150 calls ran once each, as did 40 calls after each restart of a server that answers 400, 401 or 404 to an old session. If it answers 410 or 500, which MCP does not provide for, each of the 16 kept sessions cost one call that was parked in doubt. A server that allows four sessions ran 30 writes once each, but 20 of 30 concurrent reads failed, retryably, at a retry_timeout of one second. Both are taken up in [mcp-kept-sessions](mcp-kept-sessions.md).
