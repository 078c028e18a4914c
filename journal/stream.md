# The path between the Go SDK and a gateway

A WebSocket has since replaced both the plain frames and the gRPC stream: see [websocket.md](websocket.md).

## The problem

A `ship` workflow made 11 round trips, each through gRPC's reader, writer and stream goroutines at both
ends. At 3,000 workflows a second the workers used about 1.4 ms of CPU a workflow, and the aim was 0.5.
[latency.md](latency.md) had listed three remedies and built none.

## Plain frames

The Go SDK now sends the same messages with a length in front, on the same port and through the same door
(`Hello` in [the API](../api/sluice.proto)). Python and TypeScript keep gRPC, and one loop serves both.

Whoever has a request writes it. That must never block, because it holds a try's lock, and the reader and the
heartbeat need that lock to move the try elsewhere. So `socket.Spool`, beneath TLS, keeps what the socket will not
take, and only then is a goroutine started. The rest stays in the queue, where a heartbeat can overtake it.

Three builds side by side, at 300 workflows a second for 35 s, on a machine with a load of 37. One run each:

| | thread switches in the worker, per workflow | workers' CPU, ms | gateways' CPU, s |
| --- | --- | --- | --- |
| gRPC | 47.7 | 2.07 | 43.2 |
| frames | 44.2 | 1.73 | 37.9 |
| frames, and system calls that Go's scheduler is not told of | 28.6 | 1.64 | 37.4 |

An ordinary system call in an idle process wakes the runtime's monitor thread, which is a third of the switches.
The price of frames is a second protocol, and that a proxy which speaks only gRPC cannot carry the Go SDK.

## Fewer round trips

**Calls that cannot fail.** The objection had been that a bad argument must fail at the call. Checking
the schema in the SDK is not enough for that: a valid string can still be a bad resource name, header or address.
So the gateway says, for each tool, which arguments it is *sure* to accept (`catalog/shortcut.go`), and the SDK
asks about all others. A fuzz test compares the two. A write is asked unless the run has read its
record, or the load would move into the commit; and all are asked while heartbeats tell of a backlog.
Safety rests on none of this, since the commit answers every call again.

Such a call is still sent, as a `Note` that rides with the next message. Leaving it for the commit would have
been simpler, but timelines would have lost it, and a workflow that made only such calls would look idle.
`ship` makes 8 round trips instead of 11. Side by side as above, at a load of 81, a worker's writes went from 16.2 to
12.9 a workflow, heartbeats and its history included, and its CPU from 1.09 to 1.00 ms.

**Not waiting for Begin** is `Workflow.Fresh`, and is not the default. A repeated id would start a model call
that it does not need, and only the caller knows whether an id is new. Calls wait for the answer in any case, so
refused work has no effects; a second try and a try that claims something wait before they start. The load
generator sets it on a first try. It hides a round trip of 0.4 ms (p99 1.8 ms) behind the first pause.

## What was tried on the load generator, and taken out

With all of the above, three runs at the full rate on a quiet machine put the workers at 1.10 to 1.17 ms, and two on a
shared one at 0.84 and 0.90. **The aim of 0.5 ms is missed.** Nearly half of a worker's profile is Go's scheduler waking
threads, for some twenty timers and responses a workflow, and the rest is spread thinly. A try's steps are now a list,
where two maps had been 6% of a profile.

| trial | gain | why it was dropped |
| --- | --- | --- |
| `threads.Fit` in the workers, as in the gateways | 0.77 to 0.79 ms against 1.10 to 1.17, in those quiet runs | p99 was 91, 99 and 129 ms against 27, 29 and 75. Twice the processes (8cdc6f9) did not cure it in one run: 0.80 ms, p99 334 ms |
| pauses ended by a timerfd, since an idle Go process rounds its timers to milliseconds (e636054) | a `ship`'s nine pauses ran over by 1.3 ms at the median against 2.5, side by side at 1,000 a second | 1.25 ms of CPU against 0.96, and it makes Sluice no quicker |

So about 2.2 ms of a `ship`'s median added wait of 10 ms is still the generator's own timers. A call that the gateway
answers alone now takes 0.16 ms (p99 0.5 ms), where [latency.md](latency.md) had 0.4 (1.9).

**Wrong guesses.** That gRPC was most of the cost: without it the worker switched threads almost as often. That fewer
round trips would save CPU in proportion: a quarter fewer saved 8%, since the timers wake the worker just as often.

**Not done.** Python and TypeScript have neither shortcuts nor `Fresh`.
