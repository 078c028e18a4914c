# token-memory: a token with the default bounds could exhaust a gateway's memory

## How it showed

[token-bounds](token-bounds.md) left a token's requests in flight 3.2 GiB by default, and the Compose file and the chart give a node 2 GiB.
What its open attempts keep had no bound at all but `max_open` times `max_calls` times `max_arguments` and `max_answer`. A hundred attempts were enough.

## Cause

The bounds were counts, and none followed from the memory that the gateway has.

## Fix

A gateway takes its memory from `GOMEMLIMIT`, its container's limit or the machine, whichever is least. A token's requests in flight may take at most an eighth of that, and its open attempts may keep a quarter.
At three quarters of the latter its new workflows are `OVERLOADED`. Beyond all of it, an attempt that grows aborts with `OVERLOADED`, which is retried. A small attempt is never aborted, nor is one that is alone in keeping much.
That abort has since been put off: see [memory-share-aborts-begun-attempts](memory-share-aborts-begun-attempts.md).

## Tests

`TestATokensRequestsInFlightFitInItsGatewaysMemory` and `TestOneTokensOpenAttemptsCannotKeepAllOfAGatewaysMemory`.
Two more cases were run and not kept. A node with the Compose file's `GOMEMLIMIT` was sent 3.8 GB of calls for 300 open attempts, and peaked at 851 MB. Twelve workflows of the Go SDK, whose token had room for four, all committed.

## Cost

An attempt that has begun can now be aborted for want of room, where its whole gateway would soon have been killed. Each call of a token takes a lock and two atomic additions.
The replicas had a like fault, which was [paused-memory](paused-memory.md). The bounds are for each token, so several that are all at theirs can still exceed a gateway's memory. Without tokens nothing is counted, since any caller may then change the configuration too.

## The attempt to break it

A tester found [memory-share-aborts-begun-attempts](memory-share-aborts-begun-attempts.md).

## Who found it

A developer found it, while fixing or attacking related code.
