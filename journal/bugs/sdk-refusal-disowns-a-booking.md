# sdk-refusal-disowns-a-booking: an SDK's refusal passes for the function's own

**Fixed.** Found by a model that tested the clients and connectors from outside.

## How it showed

A deciding function took a time that had to be in the future. It booked, and its worker was killed. The next run came after that time. The workflow aborted, the booking stood, and nothing was parked.

## Cause

Each run validates the arguments again, and a misfit was an ordinary refusal. Under `remembers_refusals`, the gateway took that as proof that the key had never taken effect.

## Fix

All three SDKs mark a refusal that they make without running the function. The gateway treats it as it does a bare status from a proxy: after an unanswered run, the call is in doubt.

## Cost

Such a call is parked for an operator, and a workflow that it decides waits for that. Both the worker and the gateway must be of this release.

## Tests

`TestARefusalByTheSDKSaysNothingOfEarlierRuns` in internal/gateway/driver/workerdriver, and `test_a_refusal_of_the_arguments_is_marked_as_the_sdks` in sdk/python/tests/test_lost_results.py. The tester's script shows it on real processes.

**The attempt to break it,** by a model that had not written it. Looked only for needless doubt: a deciding call whose argument lapsed before its first run was refused cleanly.
