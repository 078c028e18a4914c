# token-bounds

## How it showed

A token with `--max-open 1 --max-streams 1` made a gateway use more than 2 GiB in three ways: by calls that were refused as too large, by ids that were refused, and by lists of empty elements.

## Cause

A run kept the arguments of a refused call. A waiting list kept an id before its length was checked. An element of two bytes takes about a hundred once it is decoded, and requests in flight had no bound.

## Fix

- A run keeps only a digest of arguments or a tool's name that are too large.
- An id is checked before anything keeps it.
- A message is measured before it is decoded (`codec.Screened`), and may have about a million elements.
- Unknown fields are dropped. They went into the log with their requests, and a question kept up to 16 MiB of them in every replica's memory.
- A token's requests that are being served may take 128 MiB, and 64 KiB for each of its `max_open`.
- Two more ways were found: gRPC messages that are never completed, and responses that a worker does not read. Those count too. They cannot be refused, so at twice the bound their connection is closed.

The default `max_open` of 50,000 still allowed a token 3.2 GiB, which is more than the Compose file and the chart give a node. That was [token-memory](token-memory.md).

## Tests

The three tests in `cmd/sluice/hostile_memory_test.go`, `TestHostileIncompleteMessagesDoNotExhaustMemory`, `TestHostileUnreadResponsesDoNotExhaustMemory`,
`TestATokensRequestsInFlightAreBoundedInBytes`, `TestAMessageWithTooManyElementsIsNotDecoded` and `TestUnknownFieldsAreDropped`.

## Cost

Each request is walked once more before it is decoded.

## The attempt to break it

Four faults were found, run and fixed, and each has a test that was seen to fail without its fix.

- Unary gRPC responses that a caller did not read were not counted: `TestHostileUnreadUnaryResponsesDoNotExhaustMemory`.
- A stream's waiting request counted for its encoded size, which a list of empty elements exceeds sixty times. With the default `max_open`, such lists could also take 3.2 GiB for 50 MB sent.
  They now count for their memory, and get 128 MiB whatever `max_open` is: `TestEmptyElementsCountWhateverTheTokensMaxOpen`.
- An HTTP body counted for 41 times its size while it was served, so a small token was refused beside two valid requests of 2 MiB: `TestLargeHTTPBodiesCountForWhatTheyTake`.
- `TestHostileIncompleteMessagesDoNotExhaustMemory` passed without the closing of connections, since its later calls were refused as they opened. It now opens them all first, and fails without that.

What becomes of a panic while a request is served is in [request-panics](request-panics.md).

## Who found it

A reviewer of security found it at 1ecd375.
