# mcp-server-rolled-back: every call is parked after a server returns to sessions

**Fixed.**

## Who found it, and how it showed

A model that held Sluice's assumptions against other projects' documents. All 20 later calls were parked in doubt, and the server had run none.

## Cause

A revision without sessions was negotiated once, and nothing confirmed it.

## Fix

Its handshake is repeated before each call that cannot be repeated, where older revisions get a ping. Negotiating again only after the 400 would leave one call in doubt, since a newer server may give that status after running the tool.

## Tests

`TestAnMCPServerThatGoesBackToSessionsLosesNoCall`.

## What it cost

One more request for each such call. At first it came before every try of every call, which [starved calls](mcp-handshake-starves-its-call.md) and [made reads time out](mcp-handshake-halves-a-reads-timeout.md).

**The attempt to break it,** by a model that had not written it. The repeated handshake met a rate limit with no burst, and a server that takes over half of its time-out. Both worked before and now fail: mcp-handshake-starves-its-call and mcp-handshake-halves-a-reads-timeout.
