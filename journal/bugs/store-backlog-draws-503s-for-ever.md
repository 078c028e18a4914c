# store-backlog-draws-503s-for-ever: a batch is larger than a store that sheds load will ever take

**Open.** Found by a model that tested the fixes of delivery from outside.

A store allows 100 writes a second, from a bucket of 100, and answers 503 to a request that has more. After an outage it is owed 300 writes to one record.
For all 60 s of the script it gets requests of 128. One write is applied, and nothing is parked. D11 says that the backlog drains with no operator.
341ee262 has it too.

**Cause.** `storeBatch` in `relay/store.go` goes below a batch only after a 413 or a 429: see [store-backlog-draws-429s-for-ever](store-backlog-draws-429s-for-ever.md).

**Proposed rule.** Any failure that repeats halves the request, down to one write.
