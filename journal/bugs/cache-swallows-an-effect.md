# cache-swallows-an-effect: an effect that is a GET never reaches its service

**Fixed.** Found by a model that read the code.

Two workflows each sent one text, by `GET /send/17`. A cache that ignores `no-cache` answered the second with the first's reply. Both committed, and one text was sent.

**Cause.** Without a `cache_buster`, reads were [asked both ways](../unproven-answers.md#a-cache), but an effect can be sent only once, and went plain.

**Fix.** A file must state the `cache_buster` of a service whose request or undo changes something with a GET.

**Test.** `TestAnEffectThatIsAGETNeedsAWordOnCaches`.
