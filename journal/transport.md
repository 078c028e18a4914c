# Transport between gateways and replicas

## The problem

A commit crosses four internal links: gateway to leader, leader to follower, and both back. They must add
little wait and CPU, keep one gateway's commands in order, and notice a dead path quickly. The public API
is a separate matter: it was gRPC then, and the Go SDK has since moved to frames too ([stream.md](stream.md)).

## Framed TCP or a gRPC stream

An echo of 200 opaque bytes over loopback, both ends in one process, two runs each. The machine had 32
cores and was busy with other work (load average 40 to 90).

| | round trip, p50 | p99 | echoes/s, 256 in flight | CPU per echo |
| --- | --- | --- | --- | --- |
| gRPC stream | 55 and 52 µs | 131 and 140 µs | 310,000 and 317,000 | 13.6 and 13.8 µs |
| `internal/replica/link` | 13 and 13 µs | 87 and 81 µs | 1,300,000 and 1,350,000 | 1.7 and 1.6 µs |

gRPC would have been fast enough for today's load, and batching would narrow the gap in CPU. We chose
frames for the 40 µs per round trip, and because gRPC's client will not send keepalive pings more often than
every 10 s, so we would have needed pings of our own anyway. The price is about 350 lines.

## What the links do

- What arrives during one write, sync or apply becomes the next batch. Entries have since been spaced out, and
  one follower is sent them in batches: [replica-cost.md](replica-cost.md).
- A gateway encodes each command once, in its caller's goroutine, which now also writes it ([gateway-cost.md](gateway-cost.md)). The leader splices the bytes into an entry.
- Both ends ping every 100 ms and hang up after a second of silence.
- A full log stops the leader reading, and TCP holds the gateway up. A reader that is 64 MB behind is cut
  off. No frame is ever skipped on a live connection, which is what keeps the order.
- Pulses and grants have their own connection, and their own room in the log.
- A gateway watches all replicas. A paused leader cannot say that it is deposed, but its successor says that it leads.

## Figures

These are from before entries were spaced out, which holds one caller to 1,000 commands a second: [replica-cost.md](replica-cost.md) has later ones.

`go test ./internal/replica -run '^$' -bench Commit`, with a gateway and three replicas in one process, 200-byte
commands and a trivial machine. Two runs each, at a load average near 40:

| | p50 | p99 | commands/s |
| --- | --- | --- | --- |
| one caller, files in memory | 231 and 241 µs | 481 and 472 µs | |
| one caller, real syncs | 487 and 500 µs | 942 and 862 µs | |
| 256 callers, real syncs | 1.2 ms | 3.6 and 3.5 ms | 187,000 and 190,000 |

An earlier run, at a load average near 90 and before the log grew ahead of its writes, gave 0.8 to 0.9 ms for
one caller and 76,000 to 80,000 commands/s.

The longest that a command waited, with three processes and eight faults of each kind:

| fault | wait | elections each |
| --- | --- | --- |
| leader killed | 5 to 51 ms | 1 |
| leader paused | 430 to 714 ms | 1 |
| follower killed and restarted | 1 to 3 ms | 0 |

A kill is quick because the followers see the socket close, and ask for pre-votes at once, 40 ms apart.
If only the connection failed, the other follower still hears the leader and refuses.
