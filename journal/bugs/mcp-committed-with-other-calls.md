# An MCP commit was told that its work was done, when another attempt had committed with fewer calls

## How it showed

A tester of the clients found it. One id had two handles. The first committed `["book"]`. The second committed `["book","book"]`, and was told `committed`, though one seat was booked.

## Cause

The server compared a commit's `calls` with the stored ones only if the handle's own attempt had committed.

## Fix

It compares them whenever the outcome has them, and answers `too_late` if they differ.

## Tests

`mcpserver.TestOnACluster/other-attempt`.

## Cost

A second attempt that did the same work with one read more or less is told `too_late` too. The message lists the calls that have committed.

## The attempt to break it

The finder's script passes. A second attempt that named more calls, fewer calls or none, or that followed an empty commit, was told too_late, and each commit that was sent again got the same status. A second attempt with the same tools and other arguments (seat 2 for seat 1) is still told committed, since only the names of tools are compared.
