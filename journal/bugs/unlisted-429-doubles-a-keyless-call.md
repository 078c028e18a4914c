# unlisted-429-doubles-a-keyless-call: a file that was safe at 0.3.0 now books twice

**Fixed.** Found by a model that tried to break the fixes of delivery.

A broker with no keys can answer 429 after it has acted. Its file says `retry_statuses = []`, and names the one harmless 429 with `throttled`. The same file is still accepted, and the booking is now made twice, where it was parked in doubt.
The changelog and [429-parks-a-keyless-effect](429-parks-a-keyless-effect.md) admit this cost. But that bug only parked an effect.
It is new: the script passes at ae0300e5.

**Cause.** `parseHTTP` in `catalog/http.go` adds 429 to any list, even an empty one, and even if `throttled` says which 429s had no effect.

**Fix.** That fix is undone, so `retry_statuses` means what it did in 0.3.0. Sparing only an empty list would not do: a file with `[503]` may also have left 429 out on purpose.

**Test.** `TestA429HadNoEffectUnlessItsServiceDeclaresOtherwise`, and the script `connectors/unlisted_429_doubles_a_keyless_call.py`.

**Cost.** [429-parks-a-keyless-effect](429-parks-a-keyless-effect.md) was open again, until such a file was refused.
