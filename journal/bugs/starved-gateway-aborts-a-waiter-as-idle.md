# starved-gateway-aborts-a-waiter-as-idle: on a gateway that is short of CPU, an attempt that waits for a service can be aborted as idle

**Fixed.** Found by a model that traced [a flaky test](../flaky-tests.md).

An attempt waits for a slow read while a rival waits for its call. Its refresh comes after the idle limit, and it is aborted. The test withholds the refresh, and does not starve a real gateway.

**Cause.** The log cannot see a wait for a read. Only the attempt's refresh tells of it, and a starved gateway starts one refresh in each round of its scheduler.

**Fix.** The word that an attempt waits for a service no longer takes a turn. A timer sends it for as long as the refresh queues. It is one small command, and needs no answer.
A request that a starved gateway has not read yet still counts as silence, so that abort stays retryable.

**Test.** `TestAnAttemptThatWaitsForAServiceIsNotIdleThoughItsRefreshIsLate`. It used to skip the refresh, and now holds it in its queue, for three times the idle limit.
