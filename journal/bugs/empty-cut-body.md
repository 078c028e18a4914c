# empty-cut-body: an answer that was cut after its headers counted as a success

## How it showed

A service whose bodies end with the connection died after its headers. A write with `refused.body.ok = false` counted as done, and a read returned `null`.

## Cause

The driver did not know that such a body had no length, and took an empty one for whole. A text or a number that was cut short had the same fault.

## Fix

A body with neither a length nor chunks is whole only if it is JSON that shows its own end, or if the status is 204. Any other is no result, and is no answer when a sign
needs it.

## Tests

`TestMisreadBodyThatIsCutBeforeItsFirstByte` and `TestABodyThatEndsWithItsConnectionIsAResultOnlyIfItIsWholeJSON` in `internal/gateway/driver/httpdriver`.

## Cost

A service that answers reads in plain text, or with a bare number, must send a `Content-Length`. Without one, a whole answer and a cut one are the same bytes.

## The attempt to break it

It was read. A write that is done by its status alone still counts as done with such a body, and only loses its result, so services that answer with no body go on working. The added test was seen to fail with the fix taken out.
Six bodies in three framings were later cut after each of their bytes, for reads and for writes. None was taken for another kind of answer, or for another result (`TestAnAnswerThatIsCutAnywhereIsNotMisread`).
The same with loads, in `TestAnAnswerThatIsCutAnywhereSaysNothingElse`, found [cut-absence](cut-absence.md).

## Who found it

A reviewer of the transport and the runtime's plumbing found it at 1ecd375.
