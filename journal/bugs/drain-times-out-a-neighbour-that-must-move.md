# drain-times-out-a-neighbour-that-must-move: a workflow times out while a drain holds its worker for another's call

**Open.** Found by the model that fixed [drain-times-out-a-keyless-neighbour](drain-times-out-a-keyless-neighbour.md).

**Cause.** A draining gateway starts no keyless call whose `timeout` may outlast the drain, since that could be left in doubt. By reading, it calls no function either, as it has withdrawn those. The attempt waits for its worker to move, and its deadline runs meanwhile.

**What is left to try.** A worker would have to move its attempts one at a time, in every SDK.

**Test.** `TestADrainDoesNotTimeOutANeighbourWhoseCallMayOutlastIt` is expected to fail.
