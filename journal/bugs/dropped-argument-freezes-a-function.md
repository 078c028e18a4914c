# dropped-argument-freezes-a-function: a release that lacks an added argument had its whole declaration ignored

**Open** in part: the double charge is mended, but the argument stays listed. Found by a model that tested the clients from outside.

**How it showed.** One release added an optional argument. The next took that out again, and also took away `repeat=True`. The cluster kept the first one's declaration, so another program's repeated charge committed twice.

**Cause.** `Beside` put the stored declaration in the place of a worker's that only lacked added arguments.

**Fix.** Such a worker takes only the stored arguments, and keeps its word on all else. The argument stays listed until the contract next changes, since calls that give it may be owed (F8).

**Test.** `TestAWorkerThatLacksAnAddedArgumentStillHasItsSayOnRepeats` in `internal/catalog`, and the slow story `slow/clients/dropped_argument_freezes_a_function.py`.

**Cost.** None.
