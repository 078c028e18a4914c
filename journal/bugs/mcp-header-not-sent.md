# mcp-header-not-sent: an MCP tool with a parameter in a header could not be called

**Closed** by the rule that [a driver lists its tools once, in the background](../json-parameters.md). The rest is as it was while the bug was open.

## How it showed

**Open.** A tester of the connectors found it at 8371b97a. The official Python server rejected each call of a tool with `x-mcp-header` in its schema, with the code -32020. A write would have committed, and then been parked in doubt.

## Cause

The library adds those headers only if the session has listed the tool, which the driver did only for `sluice tools`.

## A fix that was undone

Over HTTP, from the revision 2026-07-28, a session lists the tools before its first call. If that fails the call is not sent, and is tried again. After three failures in a row calls go without a listing, as they did before, so that a server whose listing is broken stays usable.

An answer of -32020 has the tools listed again, since a schema may have changed. That call is in doubt, because a tool can pass on another server's error after its own effect.

## Tests

`TestAnMCPToolGetsTheHeadersThatItsSchemaAsksFor` in `internal/gateway/driver/drivers` is expected to fail.

## The attempt to break it

The author tried, with listings that fail once and for good.

A tester then found a regression. The listing spends the call's `timeout`, and a call that times out loses its session, so the next one lists again. With a `timeout` of 3 s, a listing of 2.4 s and a tool of 1 s, each of three writes ran and was parked in doubt, and a read had not returned when the test was stopped. No tool had `x-mcp-header`. With a fast listing, and at 8371b97a, all succeeded. For such a server the fix is worse than the bug, and for others it is better. A listing that is always answered with 403 held.

The fix was undone, since it harmed tools that have no such header. What is left to try is to give the call a whole `timeout` after the listing.
