# object-as-string: an object with half an emoji became a string

## How it showed

A service answered `{"id":"e1","memo":"thanks \ud83d"}`. A read returned the whole text as one string, and a charge's undo could not find `{@result.id}`.

## Cause

The signs used a lenient parser, and the result a strict one whose every error meant "not JSON".

## Fix

`driver.Mend` reads such JSON as the usual parsers do, before the signs and the result see it: half a pair becomes U+FFFD, and a repeated name keeps its last value. The
MCP driver had the same fault, and uses it too. A record's value is not mended, because it would be written back altered: its load is refused, with the true reason.

## Tests

`TestMisreadObjectAsAString` and `TestSignsAndResultsAgreeOnARepeatedName` in `internal/gateway/driver/httpdriver`.

## Cost

Each answer is parsed once more.

## The attempt to break it

A store's verdict had the same fault, as `TestAVerdictWithHalfAnEmojiCounts` showed: with half an emoji in its reason it was no verdict, and the commit hung. It now counts, and a `found` with such text is left out and not mended.
The test of a repeated name was seen to fail with the fix taken out.

A verdict whose `found` repeats a name hung its commit in the same way, which `TestAVerdictWithARepeatedNameCounts` showed. It is fixed likewise.

## Who found it

A reviewer of the transport and the runtime's plumbing found it at 1ecd375.
