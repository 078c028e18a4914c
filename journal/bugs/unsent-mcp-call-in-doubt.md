# unsent-mcp-call-in-doubt: a call that never left was in doubt

## How it showed

An MCP server forgot its session while eight calls were being made. One was turned away, and another then ended with no answer, although the server had never seen it. Its effect would have been parked in doubt.

## Cause

The second call had taken the session just before the first ended it. The library then failed it without sending it, and the driver took every such error for a lost answer.

## Fix

The driver notes when a call is handed to its transport, over HTTP and on stdio. A call that fails before that is tried again.

## Tests

`TestAForgottenMCPSessionRepeatsNoCallWhateverItsAnswerSays` in `internal/gateway/driver/drivers`. It is a race, so without the fix the test fails only in some runs.

## Cost

None.

## The attempt to break it

A tester restarted a real server six times during 180 sends, which held, and found [mcp-handshake-in-doubt](mcp-handshake-in-doubt.md).

## Who found it

A developer found it, while fixing or attacking related code.
