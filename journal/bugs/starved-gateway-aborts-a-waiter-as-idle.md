# starved-gateway-aborts-a-waiter-as-idle: on a gateway that is short of CPU, an attempt that waits for a service can be aborted as idle

**Open.** Found by a model that traced [a flaky test](../flaky-tests.md).

An attempt waits for a slow read while a rival waits for its call. Its refresh comes after the idle limit, and it is aborted. The test withholds the refresh, and does not starve a real gateway.

**Cause.** The log cannot see a wait for a read. Only the attempt's refresh tells of it, and a starved gateway starts one refresh in each round of its scheduler.

No fix was built. The gateway could name its waiting attempts outside that queue.

**Test.** `TestAnAttemptThatWaitsForAServiceIsNotIdleThoughItsRefreshIsLate` is expected to fail.
