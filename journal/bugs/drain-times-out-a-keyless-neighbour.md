# drain-times-out-a-keyless-neighbour: while a drain waits for a keyless call, another workflow of that worker can time out if it needs such a call or a function

**Open.** Found by the model that fixed [drain-times-out-a-neighbour](drain-times-out-a-neighbour.md).

A drain holds a worker for 20 s. Another of its workflows makes a keyless call after 3 s, and passes its timeout of 15 s. By reading, a call of a function does the same.

**Cause.** A draining gateway starts no such call, and the worker cannot move until the first has its answer. The deadline runs meanwhile.

No fix was built. A worker would have to move its attempts one at a time.

**Test.** `TestADrainDoesNotTimeOutANeighbourThatMakesAKeylessCall` is expected to fail.
