# The Go SDK: one way to send, and a commit that is never withdrawn

## The problem

A workflow must outlive its gateway without repeating a model step, may call from several goroutines,
and must never be told "aborted" about something that committed. The obvious shape, a retry loop in
each blocked call, cannot keep the API's rule that calls are written in index order: after a failover
the loops wake in any order.

## What was chosen

- **A try is a small state machine that never blocks** (`client/try.go`). Callers record what they want,
  the stream's reader records answers, and `advance` sends what the present gateway has not been sent. A
  resend is the same code as a first send, so the failover path runs in every workflow.
- **The try's context is the only record of why it must abort.** A time-out, a lost lease, another branch's
  win and the function's error all cancel it, the first cause stays, and no commit is accepted afterwards.
- **A commit is resent until it is answered**, even once that context has ended. Sending an abort instead
  would rest on the abort overtaking a copy of the commit that a paused gateway may still hold.
- **An abort that reports COMMITTED is not always ours.** It does not compare inputs, so after `ID_REUSED`, or
  if no Begin was acknowledged, believing it would return another workflow's result as a success.
- **Silence is counted in heartbeats, not by the clock**, so a paused worker does not blame its gateway.
  No try resumes until a heartbeat is confirmed on the new stream, and then only at its next request.

## What a request costs

This was over gRPC, as were the tests below. The SDK now speaks plain frames: [stream.md](stream.md).

100 clients and 1,000 workflows of 8 calls, about 5,800 requests/s over loopback to a server that answers
at once; client process only, `GOMAXPROCS=4`, on a shared machine; three short runs each, alternated.

| | CPU per request, µs |
| --- | --- |
| static windows, generated codec (chosen) | 108, 106, 103 |
| gRPC's dynamic windows | 148, 154, 163 |
| reflective codec | 108, 110, 116 |

The windows matter: dynamic ones ping on a quiet stream. I expected more of the codec, whose gain is
close to the noise. At 60 requests/s a stream has next to nothing to batch, so this is four times the
26 µs measured on one busy stream; I take the rest to be wake-ups and system calls, but did not profile it.
A repair of 8 calls, from one re-run to the next with its one message, took 154 to 159 µs at the median
and 313 to 327 µs at p99, of the 6.7 ms that a record handed on 150 times a second allows.

## Tests

The tests play the gateways over real gRPC on `testing/synctest`'s clock, so a busy machine cannot
cause a failover. Eight faults were planted by hand (no hop, a withdrawn commit, trusting any COMMITTED, no
fencing, no seal, replaying after a divergence, doubt reported as an abort, no `made` on a resend), and each
failed a test.

## Not done

Clients do not drift back to a gateway that has returned. Moving a healthy client resends all that it
has in flight; doing it harmlessly needs two live streams while the old one drains.
That was built later: see [bugs.md](bugs.md#found-by-reading-and-by-an-old-store).
