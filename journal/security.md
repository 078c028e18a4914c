# Strangers, restarts and restores

## Keeping callers apart

**The problem.** The API names a try by its workflow id and a number, and a lease by a small integer.
Anyone who could connect could abort, resume or read any workflow, and renew any lease.

| option | why not |
| --- | --- |
| an owner on every try and outcome, checked by the state machine | more bytes in every command, and a try that has only read is not logged, so the gateway needs the check too. One caller could still take another's id first, or learn that it exists |
| signed handles in place of ids | a commit with no answer is settled by asking again under the caller's own id, with no handle |
| **the token's name starts the id** | chosen: there is no check to forget, and receipts, being signed over the id, follow. The price is that ids are new again when tokens are turned on |

These were weighed, not built. Leases could not go the same way, so a lease has an owner. A heartbeat from
someone else is ignored rather than answered as lost: lost leases are reported by id for a whole batch
of heartbeats, so the owner, if in the same batch, would have been told that its lease was gone.

Tools need no second check at the seal. The gateway builds the seal itself, from calls that it binds against
the try's own map of tools, whether they were made here or only reported in a transcript.

Without tokens a request pays for a few comparisons, and a concatenation with an empty string.

## Draining

Workers already survive the loss of a gateway, so the first plan was only to close their streams. That fails a
workflow whose reversible call is under way to a service that takes no keys: the next gateway finds a
logged attempt and parks it. Such calls now hold their stream until they are answered. Waiting for every
call would have paused each worker for a service's latency, for nothing.

A courier that merely ignored new jobs would leave them waiting for its lease to end, and mark them as possibly
sent. So `Leave` is logged, and its reply counts the jobs that the log still has for that gateway.

Under `tidewater.toml` at a tenth of its scale, each of three processes, replica and gateway in one, was sent SIGTERM
and started again. They took 2.5 to 3.3 s to stop. Of 20,863 workflows none failed or was lost, nothing was parked, and the
checker found no violation. It is not free: for workflows that met a restart, p99 added wait by second of arrival rose from
about 50 ms to between 0.5 and 1.8 s. The likely cause, not confirmed, is that a call which was waiting for its service is
made again on the next gateway.

## A changed catalog

An effect whose tool had gone was already parked rather than dropped. A changed `dedupe` was worse: from `key` to
`none`, a resend has no logged attempt and goes out a second time. Counting effects by tool would cost every commit
something, so the leader reads the outbox instead, and only when a starting gateway drops or changes a tool.
It does not see effects that other gateways add later, which is what `retired` is for.

## Restoring

Loading an old checkpoint and carrying on is wrong in four ways, and `TestARestoreRepeatsNoEffectAndReusesNoKey`
fails if any of the remedies is taken out:

| hazard | remedy |
| --- | --- |
| positions are used again, and with them keys, so a service drops a new effect as a repeat | jump to the microseconds since 1970, which also differs between two restores of one backup |
| an effect that was queued has been sent since | mark all as possibly sent, and the couriers' rules for a crash do the rest |
| an open workflow has committed since, and its abort would refund a charge whose booking went out | park its undos |
| a remembered balance is old: the test read 100 where the service had 97 | refuse the record until nothing is owed to it, and then forget it |

What committed after the backup cannot be recovered from it, and the documentation says so.

## Whether the tests can fail

Twelve lines were broken one at a time, across ownership, permitted tools, client certificates, the drain and the
restore. Eleven were caught. A drain that did not wait for open tries passed, because the same test had a slow delivery
that kept the gateway up. It is now two tests, and both breaks are caught.

## What TLS costs

About 5% more CPU, and under 1 ms of wait. `sluice bench workloads/tidewater.toml --for 50s` was run without and with `--tls` in turn,
at 63b750f, on a 32-core VM that ran nothing else. The checker passed every run. Times are in ms, round by round:

| | seeds | added wait p50 | p99 | CPU per workflow, runtime + workers |
| --- | --- | --- | --- | --- |
| plain | 2069422962; 3132224562; 3004388090 | 13.9; 14.0; 21.0 | 26.1; 25.4; 41.8 | 3.62; 3.65; 4.06 |
| TLS | 1891017543; 506994882; 627363394 | 14.1; 14.4; 15.2 | 26.1; 26.2; 28.1 | 3.82; 3.85; 4.01 |

The estimate rests on the first two rounds. In the third the VM waited 152 core-seconds for its host, against 3, which hid the difference.
So did the noise in four earlier pairs at a tenth of the scale, on a machine at a load of 40 to 120: 3.5 to 7.2 ms of runtime CPU without TLS, and 5.1 to 12.2 with it.

## What a stranger could still do

- **A web page could use a gateway that has no tokens,** by pointing its own name at 127.0.0.1. Checking `Origin` against `Host` did not stop that, since
  both were the page's. Such a gateway now serves only its machine's own names. `/health` and `/ready` are exempt, as they are from tokens.
  The MCP server checks every request, because it cannot tell a made-up token from a real one when its gateways have none.
- **Clients could take the files of a replica in the same process.** With a limit of 128, the test held 99 connections open, and the replica could not
  accept one more. Such a process now divides its limit into fixed shares. One pool for clients and services would use files better, but a worker that
  reconnects would then queue behind requests to services, and could lose its lease. A process that is only a gateway is unchanged.
