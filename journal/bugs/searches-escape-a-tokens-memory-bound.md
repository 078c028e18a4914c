# searches-escape-a-tokens-memory-bound: one token's searches take a gateway past twice its memory

**Fixed.**

A model that tested the core from outside found it. With `GOMEMLIMIT=512MiB`, 1,600 open workflows that had each listed 2,000 small records took a gateway past 1 GiB, and none was refused.

**Cause.** The session counted the text of each answer. But an attempt keeps the facts behind its answers. A listed record takes twenty times its text, and an add to a large record keeps all of it to answer `null`.

**Fix.** `Attempt.FactBytes` measures what the attempt holds, with a fixed cost for each item. The session takes that measure after each call and each repair, in place of the answers' lengths.
A running count was the other option. Facts are dropped in many places, and each would have had to remember it.

The same run is now refused at 84 open workflows, with 268 MiB in the gateway.

**Test.** `TestWhatAnAttemptHasLearnedCountsAgainstItsToken`, for a search and for an add.

**Cost.** With tokens, each call walks its attempt's facts. A gateway without tokens measures nothing, and has no such bound.
