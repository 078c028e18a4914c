# Writes to different records share a request

## The problem

A gateway's cost follows its number of messages ([gateway-cost.md](gateway-cost.md)). A Tidewater workflow made about eight requests to services, and
two or three of them were writes of one record each, which nobody waits for. Writes to the *same* record already travelled together.

## The options

| option | |
| --- | --- |
| one request for each record, as before | still there, as `gather = "0s"` |
| the outbox makes one job of a workflow's writes | a job would wait for the slowest of its lanes, so the hot record would hold up every order. Not built |
| the outbox makes jobs of many lanes | a job is logged, so its size, its resends and its parking would all have to cover several records. Not built |
| **the courier lets jobs share one request, once** | chosen: `courier/convoy.go` |

A job of writes waits up to 10 ms for others of its collection. If their one request succeeds, each is reported as done. After any other answer, or none,
each goes on alone, as if it had been sent before: its version then shows whether it was applied. The log, the outbox and a service's contract do not change.

**The price.** A write reaches its service 5 ms later on average, which no workflow sees, since reads come from the leader meanwhile. One lost request now
delays some twenty writes, though each is no likelier to be delayed. A record with another writer sends its convoy's other jobs round once more.
A write that is refused after its convoy met a mismatch is parked as in doubt, where alone it would have been parked as refused.
