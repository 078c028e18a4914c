# one-key-delays-the-others: seals and timers wait behind another key's

**Open.** Found by a model that read the journal.

**How it shows.** 429s have slowed one key. Its purchases' seals wait, and so do younger seals of every key. By reading, over 50,000 due timers of one key also [delay the other keys'](../turns.md).

**Cause.** Owed purchases are counted for a service, and sleeping timers are indexed by name. Neither is kept by key.

**What is left to try.** Nothing was built. A queue of seals for each key is not enough: a slowed key counts all owed purchases as its backlog, so it would starve once the others could pass it. [Homes would have to report keys](../rate-limits.md#a-rate-that-is-learned-for-one-key).

**Test.** `TestASealDoesNotWaitBehindAnotherKeysSlowedRate` is expected to fail. The timers have none.
