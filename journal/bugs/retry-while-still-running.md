# retry-while-still-running: an operator could retry a function with no key that was still running

## How it showed

A tester suspected it from the code of a gateway's drain, and a test then showed it. A drain waits 10 s for a function with no key, and then ends its worker's stream.
The effect was parked while the function ran on. An operator who found no trace of it yet could retry it, and it then ran twice. Any broken connection or lost gateway did the same.

## Cause

The effect was rightly parked in doubt, but nothing told "it has ended, and nobody knows how" from "it may not have ended".

## Fix

From protocol level 3 the relay marks such a doubt with `may_be_running`. Until the deadline of the logged send, the log refuses `retry` and `give-up`, and says how long that is.
The worker's answer still settles the effect through any gateway, and `done` is taken at once.

## Tests

`TestAFunctionWithNoKeyIsNotRetriedWhileItMayStillBeRunning`, in `sdk/scenarios`.

## Cost

One new field, behind level 3. If the worker has really died, the operator must wait for the function's `timeout`. As before, nothing can stop a function that outlasts it.

## The attempt to break it

A gateway was killed while a Python worker ran three functions with no key. All three were parked, and a retry of each was refused, as was a give-up after all the orderer's replicas had been restarted. The worker's answers then settled them, and each function ran once.
