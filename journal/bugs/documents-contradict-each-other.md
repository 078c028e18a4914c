# documents-contradict-each-other: two documents said different things in fourteen places

**Fixed,** but for what an open bug causes. A model that listed the promises found them.

| about | what was done |
| --- | --- |
| a refused effect is "never dropped" | the conditions name the stage that hears of it |
| 255 or 256 children | 255, since the join is the 256th submission |
| a lost commit "cannot be retried" | it can, oldest first |
| a handler means that nothing is parked | the API names what still is |
| a new start "within 2 s" | the guide names the longer pause after ten attempts |
| which workers to upgrade, and what going back needs | the guide has the changelog's cases |
| what `RETRY` takes, and a placeholder's form | the API's comments were outdated |
| epoch order | [fixed](epochs-are-not-the-serial-order.md) |
| "no workflow starves", and a wait for another program's lock | the promise stands, and [long-transactions-starve](long-transactions-starve.md) breaks it |
| data of 0.1.0 | it still goes [by way of 0.2.0](finished-upgrade-is-not-on-disk.md) |
| 5 s, or more without a leader | the guarantees state that a majority must be reachable, and were left |

**Test.** None, since only words changed.
