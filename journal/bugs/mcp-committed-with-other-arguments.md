# An MCP commit was told that its work was done, when another attempt had committed with other arguments

## How it showed

A tester of recent fixes found it. One id had two handles. The first booked seat 1 and committed. The second booked seat 2, and its commit was told `committed`.

## Cause

The fix of [mcp-committed-with-other-calls](mcp-committed-with-other-calls.md) compared the commits' `calls`, which are only the names of tools. A server that has forgotten an attempt has nothing more to compare.

## Fix

A commit is `too_late` whenever another MCP attempt is the one that committed. The message lists that attempt's calls, and says that their arguments may differ.

## Tests

`mcpserver.TestOnACluster/other-attempt`, whose last commit used to expect `committed`.

## Cost

A second attempt that did the very same work is told `too_late` too.
