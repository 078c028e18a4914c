# old-429-skips-a-sessions-ping: an effect goes into a forgotten session with no ping

**Fixed.** Found by a model that tried to break [the fix that caused it](mcp-ping-starves-its-call.md).

A read draws 429s, and its workflow times out. Later the MCP server restarts, and answers 500 to the sessions that it has forgotten. Another workflow's keyless effect skips its ping, and is parked in doubt though it never ran.

**Cause.** A session's mark of a 429 had no age and no owner.

**Fix.** `followsOwnPing` in `mcpdriver/session.go` lets only the same tool skip the ping, and only within 10 s of the last that was answered, plus up to a minute of `Retry-After`. Further 429s do not renew that span, since a proxy may send them.
We did not tie the mark to one effect. Several effects take turns in a session, so each would ping again, and starve the next.

**Test.** `TestOnlyARecentPingServesAThrottledToolsNextCall`, and the script `connectors/old_429_skips_a_sessions_ping.py`.

**Cost.** A server that restarts within that span, and answers 500 to forgotten sessions, still leaves that tool's next keyless call in doubt.
