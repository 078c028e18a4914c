# mcp-repair-forgets-a-failed-read: a model commits on a failure that no run has

**Fixed.**

## Who found it, and how it showed

A model that tested the clients from outside. Over `sluice mcp`, a read failed with "no such order". A rival opened the order and counted it. The commit was stale on the count, the model followed the directions, and the order was opened twice.
Over plain HTTP, a call that took the failed read's index did the same.

## Cause

The MCP server's repair put a gap in place of every failed call, though the model remembered the failure. The gateway let a call replace any that had not succeeded, refusals too.

## Fix

One test, `toldSomething`, says whether an answer is validated or bars the commit. No call may take such an answer's index. A failure of that kind is marked, and the MCP server makes its call again and compares it like any other.
A stale commit's message also says that the dropped calls' answers no longer count.

## Test

`TestNoCallTakesTheIndexOfARefusalOrOfAFailedRead`, and the script `mcp_repair_forgets_a_failed_read.py`.

## What it cost

A plain caller that reused a refused call's index must take the next one.

**The attempt to break it,** by a model that had not written it. A failed HTTP read and a failed add were each reported as stale once a rival had made them succeed. A call with bad arguments stayed a gap over two repairs.
