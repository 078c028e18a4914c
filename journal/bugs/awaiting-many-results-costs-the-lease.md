# awaiting-many-results-costs-the-lease: a healthy worker that awaits 67,000 results loses its lease

**Fixed.**

A model that tested the core from outside found it. The worker's own running workflow lost an attempt. No wait was refused, and nothing was logged.

**Cause.** A gateway stopped reading a stream at 65,536 unanswered requests, and so read no heartbeat. Each awaited result is such a request for 30 s.

**Fix.** Requests that are being served no longer stop the reading (`apiserver/room.go`). Those that only wait have one bound, and the others have another, so waits cannot keep out the commits that they wait for.
Beyond its bound a request is `OVERLOADED`. Heartbeats, notes and returns are never refused. Only a worker that leaves its responses unread is left unread.

The three SDKs' waits for a result pause for 5 s after that refusal, and ask again. An SDK of 0.3.0 raises it.
We did not answer the excess at once, as if its wait had run out. Old SDKs would have needed no change, but would have polled twice a second for each.

**Tests.** `TestAFullStreamRefusesRequestsAndStillReadsHeartbeats`, `TestAwaitAsksAgainIfItsGatewayHasNoRoomForTheWait`, and the script of the same name in `internal/lab/repro/scripts/core`, which also shows Python's pause.

**Cost.** A stream may have twice as many requests under way. A result beyond the bound may be heard some seconds late, or later while those within it stay unfinished.
