# Kept MCP sessions parked calls that never ran, and shut other gateways out

## How it showed

A tester of [mcp-neighbour-in-doubt](mcp-neighbour-in-doubt.md) found it. A server restarted, and answered 410 or 500 to the sessions that it had forgotten. Each kept session then cost one call, which was parked in doubt though it never ran.
If the answer had a JSON-RPC error, the session was kept, so every later call met the same end. And once a gateway had used all the sessions that a server allows, no other gateway could ever deliver to it. No call was lost or repeated.

## Cause

The driver learned that a session was forgotten only from a call's status, and a 500 may also come after the tool has run. It never closed a session that it had kept.

## Fix

A kept session must answer a ping before it is given a call. If it does not, all kept sessions are dropped, and the call, which was not sent, is tried again. That replaces the rule that told a forgotten session by its status.
A session that has been unused for a second is closed, unless it is the last.

A server that restarts between the ping and the call, and answers 500, still puts that call in doubt. It looks the same as one whose tool acted and then crashed.
A call that finds the server full was never sent, and is tried again like any call to a busy service.

## Tests

`TestAForgottenMCPSessionPutsNoCallInDoubtWhateverItsStatus` and `TestAGatewayDoesNotKeepAllTheSessionsThatAnMCPServerAllows`, in `internal/gateway/driver/drivers`.

## Cost

Each call to a server with sessions takes one more request, within its `timeout`. A burst after a quiet second opens its sessions again. Neither was measured.

## The attempt to break it

2,000 workflows each read and sent once through servers that answer a ping, or turn it away in four different ways, and none failed or was parked. Unless the refusal is "method not found" with status 200, every call opens a new session.
