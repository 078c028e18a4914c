# drain-times-out-a-keyless-neighbour: while a drain waits for a keyless call, another workflow of that worker times out on such a call

**Fixed.** Found by the model that fixed [drain-times-out-a-neighbour](drain-times-out-a-neighbour.md).

A drain holds a worker for 20 s. Another of its workflows makes a keyless call after 3 s, and passes its timeout of 15 s.

**Cause.** A draining gateway started no such call, and the worker could not move until the first had its answer. The deadline ran meanwhile.

**Fix.** Such a call waits 3 s for its worker to move. If an unanswered call still holds the stream, it is sent from here, provided that its `timeout` ends within the drain. It holds the stream in turn, so no move cuts it off.

**Why it waits first.** A busy worker's calls overlap. If each were sent at once, the worker might stay for the whole drain, while its new workflows waited.

**Cost.** With a service that takes over 3 s, a worker may stay longer than it did, though not beyond the drain.

**What remains.** [drain-times-out-a-neighbour-that-must-move](drain-times-out-a-neighbour-that-must-move.md).

**Test.** `TestADrainDoesNotTimeOutANeighbourThatMakesAKeylessCall`, which failed before the fix.
