# Which answers are believed

**An answer settles a request only if it shows a sign that the configuration declares, and a value that is missing or was altered is never sent.**
Everything else is no answer, which each kind of `dedupe` already knew how to handle. So the courier hardly changed.

## The problem

The drivers read a request's fate from its status alone. With a proxy in front of a service, or a service that reports errors in a 200, that was wrong, and silently so.
Each row is now a test in `internal/lab/stub`, whose stubs can be given these habits.

| the answer | was read as | so |
| --- | --- | --- |
| a proxy's 503, after the effect | no effect | booked twice |
| an ingress's 404 for a lookup | not seen | booked twice |
| an ingress's 404 for a resend | the key's remembered refusal | no undo |
| `200 {"data":[]}` for a lookup, `200 {"ok":false}` for a call | done | never booked, but mailed |
| an MCP error, after the tool had run | refused | no refund |
| a success without its id | an undo that needs none | `DELETE /orders` |
| a result with the service's own address in it | a secret | `[secret]/track/77` was mailed |

## Options

**Require `done` of every write.** Rejected. HTTP does define 2xx as success, the smallest file would need a key that most authors would fill with
`status = [200]`, and that proves no more than the default. `tools check` warns instead. A lookup has no such standard, so both its signs are required, and must read the body.

**Keep `errors_refuse` for MCP, and recognise the errors that follow a tool's run.** We built this first, with the messages of the official TypeScript server.
It failed on the official Python server (2.4.1), which reports a malformed result as `Error executing tool NAME`, with nothing more. So the key is gone, and a refusal needs a sign.

**Look up only after silence.** A declared `retry_statuses` could be trusted. But a lookup needs no trust, so it now comes before every resend. The price is that a resend after a 503 waits for the deadline.

**Keep a result that echoes a credential, and hide it only from agents.** An undo would then always work. But the credential would be in the log, and a placeholder could
mail it to anybody. Instead it is replaced by a mark that no request may hold, and `public` says which variables are mere settings. A URL's host and path are never credentials.

**Exact numbers from MCP.** The Go library decodes them as floats, and has no hook for the raw result. On stdio the connection is wrapped. On HTTP a wrapper
would hide a method by which the library passes the protocol version to its own connection, so the response bodies are copied instead.

## Holds

A hold's tool must declare its `lifetime`. A seal that rests on a hold which is past half of that is stale, and its repair undoes the hold and makes it again.
The calls do not change, so an approval stands. Renewing holds on a timer was rejected: it needs a third request that few services have, and keeps seats for workflows that may never commit.
