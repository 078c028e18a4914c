# web-page-as-answer: a proxy's page counted as the service's answer

## How it showed

A proxy answered with a login page that was longer than `max_answer`, or began with `<?xml` or `<meta`. With a 200 a committed mail counted as sent. With a 404 a record
read as absent.

## Cause

`isWebPage` only sniffed the body. A long body had been dropped by then, and `Content-Type` was never read.

## Fix

The driver keeps the label and the first kilobyte of every answer. A body is a page if it starts as HTML, or if it is labelled so and is neither JSON nor empty.

## Tests

`TestMisreadWebPageShowsNoSign` and `TestAPageIsKnownByItsLabelOrByItsStartHoweverItIsFramed` in `internal/gateway/driver/httpdriver`, and
`TestLongPageOfAProxyIsNoAnswer` in `internal/node`.

## Cost

A service that answers a plain `OK` labelled as HTML must now declare `done.contains`. The reason of the effect says so.

## The attempt to break it

The fix was read for each kind of request and each framing, and nothing was found. The added test was seen to fail with the fix taken out. The original cases are unchanged.
A page that is cut after each of its bytes was run later, and never counted as done (`TestAnAnswerThatIsCutAnywhereIsNotMisread`).

## Who found it

A reviewer of the transport and the runtime's plumbing found it at 1ecd375.
