# Every interface, on small and large records

## The problem

Only one path had been tuned: untyped calls with arguments of a hundred bytes, through an SDK. `internal/lab/interfaces` now runs four small workflows through each way in, on an order of 2 lines and one of 400, which is 25 kB.
Each figure is one run of half a second on four cores of a shared VM, and may be off by a third or more.

With small records a workflow costs its client 0.2 ms in Go, 0.3 to 0.5 in TypeScript, 0.6 to 0.8 in Python and 0.9 to 1.5 in `sluice mcp`. It costs the gateway 0.2 to 0.3 ms, or 0.3 to 0.6 over HTTP. The gaps were in large records.

| CPU in ms at 25 kB, before and after | Go | Python | TypeScript | `sluice mcp` | the gateway, for Go | the gateway, for HTTP |
| --- | --- | --- | --- | --- | --- | --- |
| a get and a put, as tools | 5.0, 1.9 | 1.3 to 2.5 | 1.5 | 5.1 to 5.6 | 1.7, 0.8 | 2.7, 1.3 |
| a collection's write | 3.5, 1.5 | **42.5, 21.5** | 4.1 to 5.7 | 2.8 to 3.2 | 1.0, 0.5 | 1.9, 0.9 |
| its read | 1.7, 1.4 | 5.4, 7.4 | 3.9 to 4.5 | 2.7 to 2.9 | 0.4 to 0.6 | 0.9, 0.7 |
| a search that finds twenty | 21.5, 21.1 | 78, 138 | 70 to 96 | not offered | 4.4 to 5.1 | 11.7, 5.3 |

A range is two runs of code that did not change. Without the network, the best of fifteen tries of Python's checks fell from 21.6 to 13.2 ms for a write, and from 2.6 to 1.8 for a read. The runs above do not show that second gain.

| cause | change |
| --- | --- |
| Python compared a new record with its copies three times, and built a path for each string and integer | twice, and those are passed over |
| A gateway decoded any object that its schema left open into maps, to check its depth and its numbers | one scan of the text |
| Go's SDK listed each struct's fields by reflection for each element of a list, with a path for each | once for each type. The path is built only if there is something to report |
| The HTTP handler scanned a body four times, and an answer twice | twice, and once |

## What is left

A typed record still costs Python and TypeScript ten times its JSON or more. The time goes into their promises: a write proves that its value comes back as it was, and a read makes a copy that throws when it is changed.
In TypeScript that is an accessor for each member, which is two fifths of a read. Both could be done lazily, for the parts that a workflow touches. That was not tried.
A search in Go is two thirds `encoding/json`, and `sluice mcp` spends most of its time in the MCP library.
