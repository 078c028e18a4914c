# A bad effect, and an outage

**A job that fails three times goes back to the outbox, so it holds no slot while it waits. It is parked only after `retry_for` of failures that came with evidence that its service was up.**
An outage gives no such evidence, so it still drains with no operator.

## The problem

A courier retried until it had an answer. Sixteen mails that got SMTP 450 filled the service's sixteen slots, and no other mail was tried. Their retries also opened the
service's breaker, and took its probes from sound requests. A refund waited behind the undo of a hold that was never answered.

## Options

**Park after a number of tries, or a time.** Any limit parks the first `concurrency` effects of an outage that is longer, and then the next ones.

**Park only if other requests succeed meanwhile.** This cannot start when the bad effects have every slot, and a quiet service has no other requests. So the job is
handed back first, whoever is at fault, and an answer that is about this very request is evidence too. An answer is evidence for a quarter of `retry_for`, and only for its own tool.

**Where a job waits.** At the tail of its service's queue, the oldest effect of a lane would wait behind a whole backlog. Always ahead of the queue, enough effects that time
out would starve it. So it waits in a list by due time, and the two take turns. These were reasoned, and not measured.

**One breaker, which ignores retries.** Then nothing would throttle the retries of an outage. There are two: one for first tries, and one for retries. Any answer closes both.

**Undos in parallel, by service.** That would drop "newest first" for every abort. Instead the order across services gives way only when the newer undo is parked or has failed for `read_patience`.

**An outcome that outlives its owed effects.** A count for each workflow would add a row to every commit. A commit's effects have consecutive ids, so an expired outcome
is looked up against the outbox. The sweep of the disk runs on another thread, and gets a copy of counts by spans of a million ids.

## Evidence

At 54c02e4, on a machine that was busy with other work. The first two ran at 0.15 of their rate, which is 450 workflows a second, and have not been repeated at the full rate.

| run | seed | violations, in doubt | |
| --- | --- | --- | --- |
| [ten minutes without email](outage.md) | 405342553 | 0, 0 | none failed; a backlog of 267,000; no mail was more than 4.3 s overdue, of 28 allowed; no process rose by more than 343 MB |
| `disaster.toml` | 3692888960 | 0, 0 | no effect was more than 12.7 s overdue, of 91 allowed |
| `edges.toml` | | 0, 0 | |
| the simulator | 600 fresh seeds | none failed | |

## What remains

- A lone effect that gets 500 or silence looks just like an outage. It holds nothing up, but is parked only when `key_lifetime` ends.
- An outage in which the service turns each request away with its own 4xx, or an MCP error, parks its effects if it lasts longer than `retry_for`.
- A silent outage now tries more than `concurrency` different effects. If it outlasts `key_lifetime`, all of those are parked in doubt.
