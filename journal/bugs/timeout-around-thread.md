# timeout-around-thread: a time-out around a thread charged both cards

## How it showed

`wait_for(asyncio.to_thread(charge, "slow"))` timed out, and the workflow charged another card. Both charges committed. The documents advised both halves of that line.

## Cause

A cancellation does not reach a thread. The SDK saw a call that was made, answered and read.

## Fix

`sluice.to_thread` is the awaitable form of plain code. If it is cancelled the attempt aborts, as for any abandoned call. A change through an app from any other thread of an async workflow, or from a thread of asyncio's own pool, aborts the attempt with an error that names `sluice.to_thread`. Reads are still allowed there. So is the thread that an adapted framework gives to a plain tool or a node, whose time-out the adapter sees. A thread that an async tool starts is refused like any other. A plain function, or a graph's node, that starts a thread and gives up on it is [a lost race](lost-race.md).

## Tests

`TestTimeoutAroundThread` in internal/lab/repro, which now plays both forms; `test_a_change_is_awaited_through_sluices_to_thread`, its twin for each framework's async tools, and `test_a_thread_that_has_timed_out_aborts_its_attempt`. The records runner uses the new form.

## Cost

Code that made a change through `asyncio.to_thread` has to change that name. Each use starts a thread.

## The attempt to break it

The port was read. It passed if both forms were refused, so it now also requires that a charge through `sluice.to_thread` commits when it is in time. A read through `asyncio.to_thread`, and changes from a plain workflow's pool through `bind`, were run and still commit.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
