# removed-token

## How it showed

An operator opened `Configure` over gRPC and sent only its headers. The token was removed. The call then sent its message, and the configuration changed.

## Cause

A token was checked when the headers arrived. Only WebSockets and attempts ended with it.

## Fix

Every unary method, over gRPC and HTTP, is registered through `guarded`. It checks the token again once the message has been read, ends the request's context when the token ends, and withholds the answer from a token that has ended meanwhile.
The error is `UNAVAILABLE`, since the request may have taken effect, and a token that was only narrowed may ask again.

`docs/operations.md` now says that an operator's token is as good as a shell on every gateway.

## Tests

`TestHostileARemovedTokenCannotFinishACallThatItHadOpened`.

## Cost

One context for each unary request with a token.

## The attempt to break it

The fix was read, and its test was run. The API has no streaming gRPC method that could pass round `guarded`, and an HTTP body is read before the second check. Nothing was found.
An HTTP body that came after the removal, a `GetSubmission` that was waiting, and a stream with an unanswered `Take` were run later, and none got through (`TestHostileARemovedTokenCannotFinishAnHTTPRequestOrHearAnAnswer`).

## Who found it

A reviewer of security found it at 1ecd375.
