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

## Tests

The three tests in `cmd/sluice/hostile_memory_test.go`, `TestATokensRequestsInFlightAreBoundedInBytes`, `TestAMessageWithTooManyElementsIsNotDecoded` and `TestUnknownFieldsAreDropped`.

## Cost

Each request is walked once more before it is decoded.
