# starved-driver-tests: the PostgreSQL driver's tests failed on a crowded machine

## How it showed

With two copies of the package under `-race` on three cores, `slowStream` counted over ten slow intents, and two cases of `TestSteps` got `BUSY` for ordinary intents.

## Cause

The driver was right, and the tests assumed a quick machine. A kind of intent is slow only while it takes three times as long as the quickest, and its share is of time. On a starved machine the quick kind took over a third of the slow kind's 200 ms,
so the slow one was rightly let in. And any statement can be slow there, so the lane may ration an intent of any test, and let later ones pass it.

## Fix

`slowStream` still allows ten slow intents, and one more for each 60 ms beyond 360 that the rest of its batch has taken. `TestASlowKindGetsAQuarterOfTheLane` pins the share on a clock that the machine cannot move.

Every check still runs with the rationing that is shipped. If one fails after the lane has rationed an intent, it starts over once, in a new database and without rationing, and must pass there. To send the rationed intent again, as
[two tests do](unrationed-driver-tests.md), would change the order on which most expectations rest. The checks of the rationing itself, and those that send again, get no second start.

Seven copies at once showed four more assumptions. `deadlock` had to see its intent within the first attempt's 250 ms. It now waits for the long attempt, and until the other program is blocked.
`readLocks` could look between an intent's first attempt and its long one, and now waits for the long one. `lockedRow` allows one more wait for each second that its batch takes,
since the driver forgets a lock that nobody meets for that long. `slowIntents` allows for a first attempt that runs out of time before its statement, and still demands that the waiting intents are not tried.

The `slowStream` of `TestPostgreSQL` also counted the slow workflows that were applied while the clients were still starting, and after the quick one had been applied. It keeps its limit, and counts only from the quick one's seal, or just before, until it is applied.
A lane that took over 3 s to get going also had the quick one refused as `OVERLOADED`, as documented, so that test now has a longer `repair_queue`.

## Tests

The package was run under `-race` with four and with seven copies at once on three cores.

A [second reading](../changed-tests.md) found that `readLocks`, the second start and `slowStream` had become laxer, and made them strict again.

## Cost

None.

## Who found it

A developer found it, while fixing or attacking related code.
