# mcp-handshake-halves-a-reads-timeout: every read fails at an MCP server that answers within its time-out

**Fixed.** Found by a model that tried to break the fixes of delivery.

A healthy server of revision 2026-07-28 takes 1.2 s for each request, and its `timeout` is 2 s. Every read fails with "no answer within its retry_timeout".
It is new: the script passes at ae0300e5.

**Cause.** Since [mcp-server-rolled-back](mcp-server-rolled-back.md), `session` in `mcpdriver/session.go` repeats the handshake before each call. `Send` gives a new time-out after it only to a call that cannot be repeated.

**Fix.** The handshake is repeated only before a call that cannot be repeated. Any call that gets an error status in a kept session of that revision drops the kept sessions.
A read then negotiates, and is resent only if the server has gone back to sessions, so a true error still reaches its workflow.

**Test.** `TestAnMCPHandshakeIsRepeatedOnlyOnceForEachUnrepeatableCall`, `TestAnMCPReadIsResentIfItsServerGoesBackToSessions`, and the script `connectors/mcp_handshake_halves_a_reads_timeout.py`.

**Cost.** A rollback costs a read or a keyed call one resend. Each such error status costs a handshake.
