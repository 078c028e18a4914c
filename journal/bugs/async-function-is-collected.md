# async-function-is-collected: Python's collector ended an async function half-way

**Fixed.** Found by a model that tested the clients and connectors from outside.

An irreversible `async` function sent a booking over an asyncio stream, and awaited the reply. The worker allocated enough for a collection, and the function never went on. The booking was half made, and parked.

**Cause.** An event loop holds its tasks only weakly, and a stream's protocol holds its reader weakly. `start_on` kept no reference either. Submitted workflows were started in the same way.

**Fix.** `start_on` keeps each task until it has ended. The SDK's other tasks are awaited by whoever starts them.

**Test.** `test_the_collector_leaves_a_job_that_nothing_else_refers_to`.

**Cost.** An entry in a set, and a callback, for each job.
