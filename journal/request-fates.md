# A request's fate

Testers of 0.3.0 found over twenty bugs between the outbox and the services. Most had one of two causes. A rule was written for one way of deduplicating, or for one step of a request.
Or a lifetime, a permit or a time-out was judged long before the request left.

| rule | where | bugs |
| --- | --- | --- |
| A declared sign ends a delivery, however its service deduplicates | `relay/fate.go` | [in-doubt-is-resent-under-a-lookup](bugs/in-doubt-is-resent-under-a-lookup.md) |
| A keyed request that has left is in doubt until its service gives a verdict | the same | [proxy-429-pays-twice](bugs/proxy-429-pays-twice.md), [refusal-after-a-429-hides-a-payment](bugs/refusal-after-a-429-hides-a-payment.md), [bought-seat-is-parked-as-refused](bugs/bought-seat-is-parked-as-refused.md) |
| Calls that cannot leave yet get only half of the slots | `txn/slots.go` | [busy-key-blocks-other-keys](bugs/busy-key-blocks-other-keys.md), [cut-off-gateway-fills-a-services-slots](bugs/cut-off-gateway-fills-a-services-slots.md) |
| A handshake's answer is read as a call's is | `mcpdriver/post.go`, `smtpdriver`, `access/certificate.go` | [mcp-429-slows-nothing](bugs/mcp-429-slows-nothing.md), [rejected-certificate](bugs/rejected-certificate.md) |
| Time counts from when a request leaves | `driver/timeout.go`, `dateHold`, `renewPermit` | [slow-start-parks-an-mcp-call](bugs/slow-start-parks-an-mcp-call.md), [fresh-holds-undo-is-parked-as-late](bugs/fresh-holds-undo-is-parked-as-late.md) |
| What a purchase follows is a purchase too | `txn/purchase.go` | [purchase-waits-behind-a-writes-backlog](bugs/purchase-waits-behind-a-writes-backlog.md) |

Only the chosen options below were built. The others were ruled out on paper.

## A slow handshake

| option | result |
| --- | --- |
| send only with most of the time-out left | A mail server that always greets after 6 s of 10 would never get a mail, and gets them all today |
| **leave by the deadline, and then wait for a whole time-out** | No threshold. It applies only to calls that cannot be repeated, since a resend or a lookup settles the others |

## A record's backlog

| option | result |
| --- | --- |
| never send over 128 writes | A record's requests go one at a time, so a store that takes a second would cap it at 128 writes a second. A record that 5% of 3,000 workflows a second touch needs 150 |
| **send it whole, and in batches after any failure but a 429** | A store with a limit costs one refused request for each large job |

## The writes that a purchase follows

| option | result |
| --- | --- |
| send the purchase first | It is irreversible, and the write may be refused |
| wait before the commit for the write's whole backlog | A service that is never idle would keep every purchase out |
| let the log work out which writes lead | An intent's locks are worked out again when it ends, so they would differ across `upgrade finish` |
| **the gateway marks them in the seal** | Only the gateway needs to know the level |
