# unkeyed-function-loses-gateway: the loss of a gateway aborted a healthy workflow

## How it showed

A workflow was in a reversible function with `dedupe="none"` when a gateway was killed. Its worker lived, and the function returned. The workflow had aborted by then, and was not retried.

## Cause

The next relay found a logged send that it could not repeat, and parked the call at once. It did not wait for the worker, whose answer counts through any gateway (F3).
A gateway that had forwarded a call did the same when the other gateway was lost.

## Fix

Such a relay hands the job back four times a second (`awaitWorker`), until the worker's answer has settled it or its send has timed out. After a refusal the call is made again, since that run had no effect.
If the workflow stops asking for the call, as when its worker died with the gateway, the call is parked about a second later. Every level has these commands, so the fix needs none.

A gateway that sees a worker's connection break waits in the same way, since that worker may live too.

## Tests

`TestAWorkflowInAFunctionWithNoKeyOutlivesAGateway` and `TestAWorkflowInAFunctionWithNoKeyOutlivesItsWorkersConnection` in `sdk/scenarios`, with real processes.

## Cost

If the function's worker died, and the caller is another worker, that caller hears of the doubt after the function's `timeout` and not at once. It keeps what it has touched meanwhile.

## The attempt to break it

Read: every path on which such a function is sent. A job that is handed back keeps its logged send, and only a refusal, or a request that no worker ran, marks that send as harmless. No second run was found. The test passed three times under `-race`.

The wait after a broken connection was then run with real processes and the Go client, for a worker's own call and for a forwarded one, with a second worker at hand. Those cases were not kept.
The function refused, raised, hung, returned after its time-out, returned just as the connection broke, or had it broken nine times. It ran again only after its refusal.
One that raised or hung was parked at its time-out, and one that returned late was undone once.

## Who found it

A developer found it, while fixing or attacking related code.
