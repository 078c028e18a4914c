# long-answer: a long 200 counted as no answer

## How it showed

With `done = "2xx"` and `refused = { status = [422] }`, a 200 of 300 kB was sent again and again, and its call hung.

## Cause

`"2xx"` asked for the whole body whenever any refusal was declared.

## Fix

It asks for the body only if a sign that reads the body allows this status.

## Tests

`TestALongAnswerIsDoneUnlessASignWithItsStatusReadsTheBody` in `internal/gateway/driver/httpdriver`, and `TestLongAnswer` in `internal/lab/repro`.

## Cost

None.

## The attempt to break it

It was read against each kind of sign, and nothing was found. The added test was seen to fail with the fix taken out.

## Who found it

A reviewer of services that refuse or keep failing found it at 1ecd375.
