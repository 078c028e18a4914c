# mcp-session-never-reopened: a forgotten MCP session was used for ever

## How it showed

After the official Python server restarted, a gateway never delivered to it again.

## Cause

That server's 404 carries a JSON-RPC error with an id. The driver took it for a reply within a live session, and kept the session.

## Fix

A call that is turned away with 404, or with 400 within a session, drops the session whatever its body says. Since [mcp-kept-sessions](mcp-kept-sessions.md), a ping before the call does that.

## Tests

`TestAnMCPSessionThatThePythonServerHasForgottenIsOpenedAgain` in `internal/gateway/driver/drivers`.

## Cost

None.

## The attempt to break it

It was read, and not run with new cases. Only an answer that is known to have had no effect drops the session in this way, so no call is repeated by it. The original case is unchanged.

It has since been run with eight calls at once, both statuses and three kinds of body. No call was repeated, but that found [unsent-mcp-call-in-doubt](unsent-mcp-call-in-doubt.md).

## Who found it

A reviewer of delivery found it at 1ecd375.
