# mcp-404-resent: an MCP tool that failed after its effect was run again and again

## How it showed

A tester of the connectors found it at 8371b97a, with the official Python server and no fault. A tool with `dedupe = "none"` paid, and then passed on another server's "method not found". One committed call paid ten times in 11 s, and was not parked.

## Cause

The driver took every 404 for a forgotten session, which comes before the tool runs. MCP's revision 2026-07-28 has no sessions, and the official servers give 404 to every error with the code -32601, even a tool's own.

## Fix

A 404 shows that a call had no effect only if the request named a session, as was already so for 400. The body is not consulted, since a proxy may have replaced it or cut it short.

The HTTP driver was read for the same mistake. It sends a request again only for the service's `retry_statuses`, and by default takes no 404 as a sign.

## Tests

`TestA404OutsideAnMCPSessionLeavesACallInDoubt` in `internal/gateway/driver/drivers`, and the finder's script.

## Cost

If an ingress in front of a server without sessions begins to answer 404, a write that is sent on a connection which the driver had already set up is in doubt, as it is after a 502. Later calls fail to connect, and are sent again.

## The attempt to break it

The author tried, with a proxy that replaces the body of the 404. That case is in the test.

A tester then ran the finder's script again on the official Python server: each order was paid once, and the call that got the 404 was parked in doubt. Nothing was found. An ingress that answers 404 was not tried.
