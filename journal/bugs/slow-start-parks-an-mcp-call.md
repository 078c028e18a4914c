# slow-start-parks-an-mcp-call: a server's start uses up its first call's time-out

**Fixed.**

## Who found it, and how it showed

A model that tested the connectors from outside. A server needed 9 s to start and 2 s for a call. The call took effect, and was parked in doubt.

## Cause

The handshake and the call shared one deadline, also over SMTP and TLS.

## Fix

A call that cannot be repeated leaves by its deadline, and then gets a whole time-out: see [a request's fate](../request-fates.md).

## Tests

"A slow greeting takes none of the time-out" in the conformance suite, for MCP and SMTP.

## What it cost

Such a call can take twice its `timeout`.
