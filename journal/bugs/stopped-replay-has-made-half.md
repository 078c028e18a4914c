# stopped-replay-has-made-half: a replay makes half, and says that it made none

**Fixed.** Found at 0693ddee by a model that tested the operator's tools from outside.

**How it showed.** After a dump's restore, the replay commits a booking's early charge. It then stops at the late take of stock, and says "its lost writes were not replayed". The manual's "make its writes and say `done`" charges twice. It takes any late write that cannot be replayed.
Since [late writes may go first](../late-writes-first.md), it takes a charge with no bound, whose write goes before the late ones.

**Cause.** `remakeLost` in `promiseapply.go` commits before the lane judges the rest.

**Fix.** Rules 2 and E of [the rules for ending promises](../ending-promises.md). A lost apply whose prepared writes are gone is one ordinary intent, so a replay that stops has made none of it. Its reason lists the writes that have no receipt.

**Test.** `TestAPromiseWhoseWritesAreGoneIsAnOrdinaryIntent`. The slow story `slow/operator/stopped_replay_has_made_half.py`.

**Cost.** A prepared put needs `--inexact`, as it did, since no verdict has said what it overwrote.
