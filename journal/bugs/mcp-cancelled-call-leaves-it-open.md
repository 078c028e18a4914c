# mcp-cancelled-call-leaves-it-open: a call that is cancelled in the queue does not abort its workflow

**Fixed.**

## Who found it, and how it showed

A model that tested the clients from outside. An MCP client sent a charge and a booking at once, and cancelled the booking while the charge ran. The workflow stayed open, with its charge standing.

## Cause

Only a call that was being made had its context watched. One that still waited in `workflow.ask` just returned.

## Fix

Such a call queues an abort in its place. I did not cancel the attempt at once, since that could leave the running call in doubt.

## Test

The script `mcp_cancelled_call_leaves_it_open.py`.

## What it cost

Nothing.

**The attempt to break it,** by a model that had not written it. A queued call was cancelled with a commit queued behind it. A commit that named the call got mismatch, and the charge was refunded. One that did not name it committed only the charge.
