# invalid-utf8

## How it showed

A Go worker declared a description that was cut inside a letter, and no Python worker that could call the tool was able to connect. An abort's reason with such a byte never reached its Python caller.

## Cause

The generated marshalling checks no text in either direction, and other decoders refuse a whole message for one such byte.

## Fix

A gateway mends every string that it sends on a stream or over gRPC (`codec.Mended`): each byte that is not UTF-8 becomes `?`. That covers every field, and text that was stored earlier.
Values are never mended, since they are checked when they arrive. Recorded steps were the exception, and one that is not text is now dropped, so that it runs again.

## Tests

The two tests in `internal/node/stream_text_test.go`, `TestHostileOneWorkersDescriptionDoesNotBreakEveryWelcome`, `TestInvalidUtf8` and `TestOnlyTextIsMended`.

## Cost

Each response is walked once more after it is encoded.

## The attempt to break it

The other ways out were read: JSON over HTTP and the details of a gRPC status both replace such bytes. Nothing was found. `TestOnlyTextIsMended` was seen to fail without the fix.
`TestOddRequests` now sends such bytes in every field of every method, and checks each response over HTTP, gRPC and streams. It found none that was not text.

## Who found it

A reviewer of the transport and the runtime's plumbing found it at 1ecd375.
