# drain-aborts-slow-keyless-call: a drain aborted a workflow whose call without a key took over 10 s

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** A reversible call with `dedupe = "none"` took 15 s, within its `timeout` and within `--drain`. Its workflow aborted, and the call was parked in doubt.

**Cause.** Any such call held up every stream of the gateway, so that wait was cut off after 10 s.

**Fix.** Calls are counted by stream. Only their own worker waits, and for as long as they take.

**Test.** `TestADrainWaitsForTheWholeTimeoutOfACallThatCannotBeResent`.

**Cost.** [Some](drain-times-out-a-neighbour.md) of that worker's other workflows wait as long. To hold back just one attempt would need a change in every SDK.

**The attempt to break it,** by a model that had not written it. Ran a short workflow on the same worker during the drain. It times out, where 0.3.0 committed it: drain-times-out-a-neighbour.
