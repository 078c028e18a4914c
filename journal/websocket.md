# One stream for all SDKs, over a WebSocket

All three SDKs now speak one protocol: protobuf messages over a WebSocket at `/v1/Work`, specified in
[the API](../api/sluice.proto). A round trip costs a Python or Node client about half of what it did by gRPC, or less,
and a small Python workflow went from 5.4 to 2.8 ms of CPU. Plain frames are cheaper still, by about 20 µs a round trip in those two.
We pay that because HTTP proxies commonly pass WebSockets, and every language has a library for them.
The Go workers use about a fifth more CPU than before.

## The problem

The Go SDK spoke length-prefixed frames ([stream.md](stream.md)), and Python and TypeScript spoke a gRPC stream. So a gateway had
two ways in, with two ways to refuse a token, and only one sent the `Welcome` with the tools' shortcuts. No HTTP proxy could carry the Go SDK.
Whatever replaced them had to be cheap in Python, work behind an ingress, and let a gateway send requests to a worker one day.

## The candidates

Small programs exchanged 4,000 round trips with a Go server on loopback, one at a time and without TLS, with 150 bytes of arguments
and 100 of answer. Each client encoded and decoded the real messages. Those in Go and Python handed each request to a writer and took each answer from
a reader, as an SDK does. The WebSocket libraries were gorilla/websocket, `websockets` (its sans-I/O layer) and `ws`.

The figures are µs of CPU for a round trip, in three alternating runs, on 32 cores with a load of 100 to 180. Node's include its warm-up.

| client | gRPC | plain frames | frames after an HTTP upgrade | WebSocket |
| --- | --- | --- | --- | --- |
| Python, threads | 130, 155, 204 | 41, 40, 47 | 37, 46, 36 | 59, 41, 59 |
| Python, asyncio | 249, 220, 318 | 58, 74, 85 | 55, 84, 85 | 82, 97, 103 |
| Node | 190, 190, 184 | 83, 75, 107 | 80, 93, 94 | 97, 101, 116 |
| Go | 45, 48, 42 | 34, 29, 30 | 30, 28, 22 | 31, 34, 31 |
| the server: median of all twelve runs (range) | 59 (42 to 88) | 24 (20 to 42) | 23 (18 to 40) | 30 (20 to 53) |

After the handshake the two middle columns send the same bytes, so their difference shows the noise.

- **gRPC** loses on CPU. Twenty round trips in asyncio would cost 5 ms before the SDK did any work.
- **Plain frames** need a proxy that passes TCP, so they cannot share a host name, a certificate or a login check with other services.
- **An upgrade to our own protocol** costs no more than plain frames, but many load balancers pass only the upgrade named `websocket`. We did not
  test any such product. The SDKs' tests run through Go's reverse proxy, which would pass either.
- **A WebSocket** is a length prefix too, plus masking. The token and a refusal are ordinary HTTP, and use the JSON API's code.

Any of the four lets a gateway speak first. A request to a worker can be a new field of `WorkResponse`, which today's clients ignore.

## What had to be kept

**A worker does not queue behind HTTP callers.** An overloaded gateway makes HTTP requests wait their turn before it parses them. A connection
that starts with `GET /v1/Work` skips that queue, and one that a proxy reuses for a stream leaves it at the upgrade.

**Web pages stay out.** A page could send neither gRPC nor plain frames, but it can open a WebSocket to any address. A gateway without
tokens therefore refuses any request for a stream that has an `Origin`. Checking the `Host`, as for the JSON API, would have refused workers that
know the gateway by a service's name.

**Python's heartbeats.** The reader and the writer are threads, as before, and neither does I/O under the link's lock. A thread that did would give up
the interpreter lock while holding the link's, and beside a busy thread each such call would hold up the heartbeat for 5 ms. TLS runs on memory buffers,
because two threads may not use one `SSLSocket` at once.

## The whole system, before and after

Runs alternated, at a load of 30 to 50.

| | before | after |
| --- | --- | --- |
| Python's CPU for a workflow of three held calls, ms | 5.97, 5.78, 4.57 | 2.44, 3.38, 2.69 |
| such workflows in 10 s beside 1, 8 and 20 spinning threads (one run each; no lease was lost) | 83, 3, 2 | 110, 13, 5 |
| tidewater.toml at 900 a second for 15 s: the runtime's CPU for a commit, ms | 4.41, 4.43, 4.28 | 3.96, 4.89, 4.54 |
| the same: the Go workers' CPU, ms | 0.83, 0.89, 0.78 | 0.88, 1.05, 1.03 |

The Go SDK changed in three ways at once, and we did not time them apart: the WebSocket, a goroutine that writes for the callers, and ordinary
system calls in place of raw ones. Callers used to write for themselves through a socket that never blocked, which needed more than a `net.Conn`.

## What is left

- Python decrypts 16 KiB at a time, and gives up the interpreter lock for each. Over TLS 1 MiB arrived in 8 ms, and in 0.2 s beside one spinning
  thread; 8 MiB took 0.7 s. Heartbeats' answers wait behind such a message, so with several busy threads a worker could leave a healthy gateway.
- Python's `ssl` module reads a client's key only from a file, so the SDK writes it to a private temporary directory and deletes it at once.
- gRPC honoured `HTTPS_PROXY` in Python and Node. The SDKs now connect directly.
- The Go SDK no longer uses gRPC, but still links it, since package `api` holds the unary methods' stubs beside the messages.
- Python and TypeScript receive the shortcuts in the `Welcome`, and do not use them yet.
