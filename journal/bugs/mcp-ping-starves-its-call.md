# mcp-ping-starves-its-call: no call reaches an MCP server with sessions whose limit has no burst

**Open.** Found by a model that tested the clients and connectors from outside.

## How it showed

A server of revision 2025-06-18 takes one request in each 0.2 s of a session, and its service has `rate = 1`. None of three committed effects arrived in 60 s, and none was parked: 13 pings passed, and each call got a 429. With one limit for all requests, each `initialize` got the 429.
Every committed effect must appear, and [the earlier fix](mcp-handshake-starves-its-call.md) covers only revision 2026-07-28. 0.3.0 has it too.

## Cause

`confirm` in `mcpdriver/session.go` pings before each try, even in a session that is `awaited`, and the call follows at once.
A new session sends `server/discover` and then `initialize` at once, and the next try begins with `server/discover` again.

## Proposed rule

A try starts at the step that was throttled: no ping after a 429 in that session, and a throttled step of a handshake waits and is sent again.

## Tests

The script is internal/lab/repro/scripts/connectors/mcp_ping_starves_its_call.py.
