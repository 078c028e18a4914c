# job-queue-gets-a-tenth: slow workers that take jobs from a search get a tenth of the time while others add jobs

**Open.** Found by a model that read the documents.

A worker's repair claims its search for the first job, and holds a producer up for 2 s. The next worker then waits for the collection's rest, though the new job sorts last and changes no worker's answer.

**Cause.** A repair claims the search's whole range, whatever its limit. So the producer counts as a bystander, whose wait earns [a rest](../reports.md).

No fix was built. A claim would have to cover only the range up to the search's limit.

**Test.** `TestAProducerDoesNotMakeTheWorkersOfAQueueRest` is expected to fail.
