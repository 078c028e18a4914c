# mcp-handshake-starves-its-call: no call reaches an MCP server whose limit has no burst

**Fixed.** Found by a model that tried to break the fixes of delivery.

A server of revision 2026-07-28 takes one request in each 0.2 s, and its service has `rate = 1`. None of five committed effects arrives in 60 s, and none is parked. The server sees only `server/discover`, and every second one gets a 429.
It is new: the script passes at ae0300e5.

**Cause.** Since [mcp-server-rolled-back](mcp-server-rolled-back.md), `session` in `mcpdriver/session.go` drops every kept session of that revision. Each try starts with a handshake, which takes the allowance, and the next step follows at once. No try keeps what the last has gained.

**Fix.** A session is kept if its unrepeatable call was throttled or never left, so the next try starts at the step that failed. A listing repeats no handshake.

**Test.** `TestAnMCPHandshakeIsRepeatedOnlyOnceForEachUnrepeatableCall`, and the script `connectors/mcp_handshake_starves_its_call.py`.

**Cost.** Under such a limit each keyless call still draws one 429. If a server is rolled back between two tries, one call in each session that was kept for them is parked in doubt.

**The attempt to break it,** by a model that had not written it. A server of revision 2025-06-18 with no burst still gets no call: see mcp-ping-starves-its-call.
