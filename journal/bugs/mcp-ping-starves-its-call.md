# mcp-ping-starves-its-call: no call reaches an MCP server with sessions whose limit has no burst

**Fixed.** Found by a model that tested the clients and connectors from outside.

## How it showed

A server of revision 2025-06-18 takes one request in each 0.2 s of a session, and its service has `rate = 1`. None of three committed effects arrived in 60 s, and none was parked: 13 pings passed, and each call got a 429. With one limit for all requests, each `initialize` got the 429.
Every committed effect must appear, and [the earlier fix](mcp-handshake-starves-its-call.md) covers only revision 2026-07-28. 0.3.0 has it too.

## Cause

`confirm` in `mcpdriver/session.go` pings before each try, even in a session that is `awaited`, and the call follows at once.
A new session sends `server/discover` and then `initialize` at once, and the next try begins with `server/discover` again.

## Fix

No ping follows a call that has drawn a 429 in its session, if the next is [of the same tool and the last ping is recent](old-429-skips-a-sessions-ping.md). A throttled step of a handshake, other than the first, waits and is sent again.
If the server restarts just after that 429, and answers 500 to forgotten sessions, the next call is in doubt.

## Tests

The script `connectors/mcp_ping_starves_its_call.py`. The handshake's rule has no test.

**The attempt to break it,** by a model that had not written it. After a read's 429s and a restart of the server, another workflow's effect skipped its ping and was parked: [old-429-skips-a-sessions-ping](old-429-skips-a-sessions-ping.md). Both bugs' scripts pass after that was fixed.
